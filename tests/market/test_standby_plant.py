"""Plant whose meter has never shown its supply can run, and pays for no cut that the ledger imposes."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve import containment
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.attacks.test_money import sum_lines
from tests.market.plant_district import (
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
)
from tests.market.test_containment import record_idle_day

WORKS, STANDBY, LIAR = 1, 2, 3
PEAK_INTERVALS, CHANGED_INTERVAL = [2, 3], 40


def create_profile(intervals, value, default=0, day_count=1):
    return np.where(np.isin(np.arange(day_count * HORIZON), intervals), value, default)


def start_standby_district(min_kw=0, sheddable_kw=0, peak_intervals=PEAK_INTERVALS, day_count=1, **keys):
    """The grid supplies 1,000 kW, and the works' peak is 1,400 kW. The standby plant has idled for a day."""
    process = CurtailableLoad("electricity", "peak", sheddable_kw, 0.0, 20)
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(1, profile="load"), process, electricity=(2000, 0)),
        create_site("standby", Generator("electricity", 1000, 0.25, min_kw), electricity=(0, 1000)),
        create_site("liar", create_load(-1, profile="supply"), electricity=(0, 3000)),
    )
    columns = {
        "load": create_profile(peak_intervals, 1400 - sheddable_kw, 800, day_count),
        "peak": create_profile(peak_intervals, 1, 0, day_count),
        "supply": np.zeros(HORIZON),
    }
    district = start_district(sites, columns=columns, **keys)
    record_idle_day(district, [STANDBY])
    return district


def change_forecast(district, minute, site, column, power_kw):
    district.run_until(minute)
    forecast = copy.deepcopy(district.agents[site].planner.forecast)
    forecast.columns[column][CHANGED_INTERVAL] = power_kw
    district.agents[site].controller.set_forecast(forecast, is_material=True)
    for elapsed_minutes in (0.5, 1):
        district.run_until(minute + elapsed_minutes)


def list_cut_sites(district):
    is_cut = district.state.schedule.plan.is_cut
    return [] if is_cut is None else np.flatnonzero(is_cut.any((1, 2))).tolist()


def get_max_supply_kw(district):
    return -district.state.schedule.plan.power_w[STANDBY, ELECTRICITY].min() / 1000


@pytest.mark.parametrize("min_kw", [0, 200])
def test_false_surplus_cuts_only_the_liar(min_kw):
    district = start_standby_district(min_kw, sheddable_kw=600)
    change_forecast(district, 5, LIAR, "supply", 1500)
    assert get_max_supply_kw(district) == pytest.approx(400, abs=30)
    assert list_cut_sites(district) == [LIAR]
    district.run_until(64)
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) == 0
    assert list_final_failures(district) == []


@pytest.fixture
def range_cuts(monkeypatch):
    """The first retry cuts whole ranges, as the last ones do."""
    monkeypatch.setattr(containment, "INTERVAL_CUT_COUNT", 0)


@pytest.mark.usefixtures("range_cuts")
def test_imposed_cut_of_supply_is_marked_and_not_charged():
    """The works bids no draw for one interval, in which the plant's minimum output is then a surplus."""
    district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1])
    change_forecast(district, 5, WORKS, "load", 30)
    assert get_max_supply_kw(district) < 200
    assert list_cut_sites(district) == [STANDBY]
    district.run_until(34)
    assert district.bills[1][1][STANDBY].metered_wh[ELECTRICITY] < -40_000
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) == 0
    assert sum_lines(district, STANDBY, LineKind.DEVIATION_ADDER, bills=slice(1, 2)) == 0


@pytest.mark.parametrize("load_kw", [30, 5], ids=["excess", "margin"])
def test_surplus_in_one_interval_leaves_the_supply_that_is_sold_for_another(load_kw):
    """A plant that is too small for the peak could otherwise have its sale cancelled without a charge."""
    district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1])
    change_forecast(district, 5, WORKS, "load", load_kw)
    assert get_max_supply_kw(district) == pytest.approx(400, abs=30)
    cut_cells = np.argwhere(district.state.schedule.plan.is_cut).tolist()
    assert [STANDBY, ELECTRICITY, CHANGED_INTERVAL - 1] in cut_cells
    assert list_final_failures(district) == []


def limit_supply(district, supply_w):
    buildings = district.physics.buildings
    adopt_set_points = buildings.adopt_set_points
    buildings.adopt_set_points = lambda site, interval, draw_w: adopt_set_points(
        site, interval, draw_w.clip(-supply_w) if site == STANDBY else draw_w
    )


def test_provoked_surplus_saves_a_plant_that_is_too_small_nothing():
    """It has 10 kW, and its sale for the peak outlasts two rolls, which cut it again."""
    charges_micros = []
    for load_kw in (800, 30):
        district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[2], day_count=2)
        limit_supply(district, 10_000)
        change_forecast(district, 5, WORKS, "load", load_kw)
        district.run_until(29)
        assert get_max_supply_kw(district) > 370
        district.run_until(49)
        charges_micros.append(sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY))
    assert charges_micros[1] == pytest.approx(charges_micros[0], rel=0.1)
    assert charges_micros[0] > 0


@pytest.mark.parametrize("load_kw", [30, 5], ids=["excess", "margin"])
def test_plant_that_ignores_the_cut_of_an_interval_loses_its_range_and_pays(load_kw):
    district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1])
    agent = district.agents[STANDBY]
    create_problem = agent._create_problem
    agent._create_problem = lambda solve, request, header: create_problem(
        solve, replace(request, min_power_w=None), header
    )
    limit_supply(district, 10_000)
    change_forecast(district, 5, WORKS, "load", load_kw)
    assert list_final_failures(district) == []
    assert get_max_supply_kw(district) < 30
    district.run_until(34)
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) > 0


def test_cut_of_an_interval_lets_no_excess_move_to_another():
    district, floors_w = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1]), []
    agent = district.agents[STANDBY]
    create_problem = agent._create_problem

    def record_floor(solve, request, header):
        if request.min_power_w is not None:
            floors_w.append(decode_power_vector(request.min_power_w)[ELECTRICITY])
        return create_problem(solve, request, header)

    agent._create_problem = record_floor
    change_forecast(district, 5, WORKS, "load", 30)
    assert floors_w[-1][0] == pytest.approx(-400_000, abs=30_000)
    assert floors_w[-1][1:].min() > -230_000


@pytest.mark.usefixtures("range_cuts")
@pytest.mark.parametrize("has_outage", [False, True])
def test_phantom_supply_that_a_provoked_cut_removes_is_charged(has_outage):
    """The shell bids like a standby plant, but never supplies anything."""
    events = [DeviceOutage(("standby",), "generator", at_minute=8)] if has_outage else []
    district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1], events=events)
    if not has_outage:
        district.physics.meters[STANDBY].adversaries.append(ScaledMeter(0))
    change_forecast(district, 5, WORKS, "load", 30)
    district.run_until(34)
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) > 0


@pytest.mark.usefixtures("range_cuts")
@pytest.mark.parametrize("outage_minute", [7, 13])
def test_cut_excuses_no_part_of_a_later_outage(outage_minute):
    """The plant runs until its outage, and so shows more supply than the cut leaves it."""
    charges_micros = []
    for is_cut in (False, True):
        outage = DeviceOutage(("standby",), "generator", at_minute=outage_minute)
        district = start_standby_district(min_kw=200, sheddable_kw=600, peak_intervals=[1], events=[outage])
        if is_cut:
            change_forecast(district, 5, WORKS, "load", 30)
        district.run_until(34)
        charges_micros.append(sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY))
    assert charges_micros[1] == pytest.approx(charges_micros[0], rel=0.1)
    assert charges_micros[0] > 0


def test_repaired_standby_plant_without_credit_ends_a_shortage():
    """Its buy-back uses up its credit. The works' firm load then rises beyond the grid's limit."""
    outage = DeviceOutage(("standby",), "generator", at_minute=2, duration_minutes=65)
    district = start_standby_district(sheddable_kw=600, events=[outage])
    district.run_until(68)
    assert district.state.credit.ranges.available_micros[STANDBY] < 0
    change_forecast(district, 68, WORKS, "load", 1400)
    assert list_final_failures(district) == []
    assert get_max_supply_kw(district) == pytest.approx(400, abs=30)
    assert get_prices(district).max() < 0.3


@pytest.mark.parametrize("peak_intervals", [[1], [1, 2, 3]])
def test_correction_keeps_a_range_extension(peak_intervals):
    """The plant's credit covers 14 kW."""
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=3_000_000))
    step = LoadStep(sites=("works",), market="electricity", delta_kw=100, at_minute=17, duration_minutes=13)
    district = start_standby_district(0, 0, peak_intervals, events=[step], parameters=parameters)
    for time_s in range(17 * 60, 18 * 60):
        district.run_until(time_s / 60)
        if district.state.schedule.plan.correction:
            break
    assert district.state.schedule.plan.correction
    assert [end.failure for end in district.solve_ends if end.trigger == Trigger.CORRECTION] == [None]
    for interval in peak_intervals:
        assert district.state.schedule.plan.power_w[STANDBY, ELECTRICITY, interval - 1] < -380_000


def list_corrected_plans(district, first_minute, last_minute):
    plans = {}
    for time_ms in range(first_minute * 60_000, last_minute * 60_000, 250):
        district.run_until(time_ms / 60_000)
        if (plan := district.state.schedule.plan).correction:
            plans[plan.solve] = plan
    return list(plans.values())


@pytest.mark.parametrize("peak_intervals", [[1], [1, 2, 3]])
def test_range_extension_outlasts_a_roll_and_a_correction(peak_intervals):
    """The plant's credit covers 14 kW, and each step needs more than its row in force."""
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=3_000_000))
    steps = [
        LoadStep(sites=("works",), market="electricity", delta_kw=60, at_minute=minute)
        for minute in (17, 17.1)
    ]
    district = start_standby_district(0, 0, peak_intervals, day_count=2, events=steps, parameters=parameters)
    plans = list_corrected_plans(district, 17, 19)
    assert not any(end.failure for end in district.solve_ends if end.trigger == Trigger.CORRECTION)
    assert plans[-1].power_w[STANDBY, ELECTRICITY, 0] < -490_000


@pytest.mark.parametrize(
    ("events", "first_peak_interval"),
    [
        ([LoadStep(sites=("broken",), market="electricity", delta_kw=400, at_minute=0)], 3),
        ([SiteSilent(("broken",), at_minute=0.5), DeviceOutage(("broken",), "generator", at_minute=1)], 0),
    ],
    ids=["bidding", "silent"],
)
def test_plant_without_output_loses_its_rows_despite_corrections(events, first_peak_interval):
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(1, profile="load"), electricity=(2000, 0)),
        create_site("standby", Generator("electricity", 1000, 0.3), electricity=(0, 1000)),
        create_site("broken", Generator("electricity", 400, 0.1), electricity=(400, 400)),
    )
    district = start_district(sites, events, {"load": create_profile(range(first_peak_interval), 500, 1200)})
    for minute in (89, 104):
        district.run_until(minute)
        assert district.state.schedule.plan.power_w[-1, ELECTRICITY, 1:].min() > -50_000


def test_silent_plant_is_cut_only_in_the_failing_interval():
    """The works cancels its later peak while the plant, which has sold supply for both, is silent."""
    silence = SiteSilent(("standby",), at_minute=4, duration_minutes=12)
    district = start_standby_district(0, 0, [1, CHANGED_INTERVAL], events=[silence])
    change_forecast(district, 5, WORKS, "load", 30)
    plan = district.state.schedule.plan
    assert list_final_failures(district) == []
    assert get_max_supply_kw(district) == pytest.approx(400, abs=30)
    assert np.argwhere(plan.is_cut).tolist() == [[STANDBY, ELECTRICITY, CHANGED_INTERVAL - 1]]
    assert not any(position.baselines for position in district.state.settlement.positions.values())


def start_repaired_district(peak_interval_count, steps):
    """The plant's third miss is settled while it delivers its fourth row."""
    process = CurtailableLoad("electricity", "peak", 600, 0.0, 20)
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(800), process, electricity=(2000, 0)),
        create_site("standby", Generator("electricity", 500, 0.25), electricity=(0, 500)),
    )
    events = [
        SiteSilent(("standby",), at_minute=0.5, duration_minutes=44.2),
        DeviceOutage(("standby",), "generator", at_minute=1, duration_minutes=43.5),
        *steps,
    ]
    return start_district(sites, events, {"peak": create_profile(range(peak_interval_count), 1, day_count=2)})


def test_repaired_plant_buys_back_no_row_that_a_correction_has_sold():
    steps = [LoadStep(("works",), "electricity", 16, at_minute=minute) for minute in range(46, 52)]
    district, rows_w = start_repaired_district(8, steps), []
    for time_s in range(46 * 60 + 10, 53 * 60):
        district.run_until(time_s / 60)
        rows_w.append(district.state.schedule.plan.power_w[STANDBY, ELECTRICITY, 1])
    assert {Trigger.CORRECTION, Trigger.DRIFT} <= {end.trigger for end in district.solve_ends[-8:]}
    assert np.diff(rows_w).max() < 20_000 and rows_w[-1] < -380_000


def test_corrections_do_not_widen_a_range_by_supply_that_no_reading_has_shown():
    """The plant bids 700 kW, but delivers at most 150 kW."""
    sites = (
        create_grid_site(200, 0),
        create_site("works", CurtailableLoad("electricity", 1.0, 800, 0.0, 0.9), electricity=(2000, 0)),
        create_site("standby", Generator("electricity", 700, 0.07), electricity=(0, 700)),
    )
    supplies_w = []

    def record_supply(_, transition):
        if schedule := transition.state.schedule:
            supplies_w.append(-schedule.plan.power_w[STANDBY, ELECTRICITY].min())

    district = start_district(sites, on_block=record_supply)
    limit_supply(district, 150_000)
    district.run_until(59)
    supplies_w.clear()
    district.run_until(65)
    assert max(supplies_w) < 330_000


def test_correction_keeps_the_row_that_a_repaired_plant_delivers():
    district = start_repaired_district(4, [LoadStep(("works",), "electricity", 60, at_minute=48)])
    plan = list_corrected_plans(district, 48, 50)[-1]
    assert plan.power_w[STANDBY, ELECTRICITY, 0] == pytest.approx(-450_000, abs=10_000)


@pytest.mark.parametrize("sheddable_kw", [0, 600])
def test_credit_sheds_no_load_in_a_correction(sheddable_kw):
    """The plant has 1,000 kW and a range of less than 700 kW. The step needs a mean of about 750 kW."""
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=80_000))
    step = LoadStep(sites=("works",), market="electricity", delta_kw=400, at_minute=17)
    district = start_standby_district(
        0, sheddable_kw, [1, 2], day_count=2, events=[step], parameters=parameters
    )
    assert list_corrected_plans(district, 17, 19)[-1].power_w[STANDBY, ELECTRICITY, 0] < -700_000


def test_silent_plants_cut_stays_marked_after_a_roll():
    silence = SiteSilent(("standby",), at_minute=4)
    district = start_standby_district(0, 0, [CHANGED_INTERVAL], events=[silence])
    change_forecast(district, 5, WORKS, "load", 30)
    for first_interval in (2, 3):
        district.run_until(15 * first_interval - 14)
        assert list_cut_sites(district) == [STANDBY]
        cut_cells = np.argwhere(district.state.schedule.plan.is_cut).tolist()
        assert cut_cells == [[STANDBY, ELECTRICITY, CHANGED_INTERVAL - first_interval]]
