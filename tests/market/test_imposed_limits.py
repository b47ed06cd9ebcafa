"""What the market imposes never stops an honest district's planning, sets its prices or passes a limit."""

import copy
from itertools import groupby, product

import numpy as np
import pytest

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, INTERVAL_MS, PRICE_SCALE
from gridquorum.simulation import account_unit, founding, in_process
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent
from gridquorum.site.devices.grid import MAX_PEAK_PRICE_SHARE
from gridquorum.site.specification import Chp, CurtailableLoad, Generator, HeatPump, Pv, Storage
from tests.known_bugs import mark_known_bug
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
    take_out_of_service,
)

TOLERANCE_W = MarketParameters().balance_tolerance_w


def create_step(delta_kw, at_minute, duration_minutes, market="electricity"):
    timing = {"at_minute": at_minute, "duration_minutes": duration_minutes}
    return LoadStep(sites=("works",), market=market, delta_kw=delta_kw, **timing)


def create_heat_sites(boiler, load_kw, profile=1.0):
    loads = create_load(200), create_load(load_kw, "heat", profile)
    return (
        create_grid_site(500, 100),
        create_site("works", *loads, electricity=(300, 0), heat=(1500, 0)),
        boiler,
    )


def list_published_plans(end_minute, *arguments, **keys):
    """Run `start_district(*arguments, **keys)`, and return it with every plan that it has published."""
    plans = []

    def record_plan(_, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plans.append(transition.state.schedule.plan)

    district = start_district(*arguments, on_block=record_plan, **keys)
    district.run_until(end_minute)
    return district, plans


def test_shift_in_a_held_row_stays_when_new_drift_cannot_be_repaid():
    events = create_step(200, 1, 20, "heat"), SiteSilent(sites=("boiler",), at_minute=10)
    district = start_district(create_heat_sites(create_boiler_site(1500), 1000), events)
    district.run_until(50)
    assert district.state.schedule.plan.rounds[2] == 0
    assert list_final_failures(district) == []


@pytest.mark.parametrize(("delta_kw", "shed_kw"), [(60, 0), (-60, 0), (300, 200)])
@pytest.mark.usefixtures("vary_grid_offer")
def test_shift_that_would_set_a_price_beyond_the_cap_is_dropped(delta_kw, shed_kw):
    line = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=shed_kw, min_fraction=0, cost_per_kwh=20
    )
    sites = create_grid_site(2000, 500), create_site("works", create_load(500), line, electricity=(1500, 0))
    district = start_district(sites, (SiteSilent(sites=("grid",), at_minute=1), create_step(delta_kw, 5, 10)))
    for minute in (6, 16):
        district.run_until(minute)
        assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, abs=0.01)
    assert list_final_failures(district) == []


@pytest.mark.parametrize(("pv_kw", "delta_kw"), [(2700, 500), (1970, 500), (2000, -500)])
def test_shifted_rows_keep_the_grid_contract(pv_kw, delta_kw):
    """The last case has an import limit of 0, and the others an export limit of 0."""
    limits_kw = (3000, 0) if delta_kw > 0 else (0, 3000)
    sites = (
        create_grid_site(*limits_kw),
        create_site("works", create_load(2000), electricity=(3000, 0)),
        create_site("solar", Pv(profile=1.0, peak_kw=pv_kw), electricity=(0, 3000)),
    )
    district = start_district(sites, [create_step(delta_kw, 1, 25)])
    for minute in (2, 16, 31):
        district.run_until(minute)
        import_w = district.state.schedule.plan.power_w[1:, ELECTRICITY].sum(0)
        assert -1000 * limits_kw[1] - TOLERANCE_W <= import_w.min() <= import_w.max()
        assert import_w.max() <= 1000 * limits_kw[0] + TOLERANCE_W
    assert list_final_failures(district) == []


def test_repaired_boiler_is_scheduled_at_once():
    outage = DeviceOutage(sites=("boiler",), device_type="generator", at_minute=1, duration_minutes=65)
    sites = create_heat_sites(create_boiler_site(1500), 1000)
    district = start_district(sites, [outage], reading_period_ms=300_000)
    district.run_until(65.5)
    assert list_final_failures(district)
    district.solve_ends.clear()
    district.run_until(76)
    assert {end.failure for end in district.solve_ends} == {None}
    assert get_prices(district)[HEAT] == pytest.approx(0.07, abs=0.005)


@pytest.mark.parametrize("adder_micros", [60_000, 3_000_000])
def test_credit_does_not_keep_the_only_supplier_from_ending_a_shortage(adder_micros):
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=adder_micros))
    district = start_district(create_heat_sites(create_boiler_site(1000), 800), parameters=parameters)
    district.run_until(1)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[1, HEAT] == pytest.approx(800_000)
    assert get_prices(district)[HEAT] == pytest.approx(0.07, abs=0.005)
    assert not district.flags


@pytest.mark.parametrize(
    ("is_simulated", "infeasible_price", "charge_per_kw"),
    [
        (True, 256, 15),
        (False, 960, 15),
        (False, 960, 20),
        (False, 256, 15),
        (False, 960, 30),
    ],
)
def test_demand_charge_does_not_make_a_solve_infeasible(
    monkeypatch, is_simulated, infeasible_price, charge_per_kw
):
    """The unit of account is 0.1. The peak's price is its cost, unless that passes `infeasible_price`."""
    parameters = MarketParameters(infeasible_price=infeasible_price * PRICE_SCALE)
    if not is_simulated:  # A real district's founders do not see the sites' costs.
        for module in (account_unit, founding):
            monkeypatch.setattr(module, "find_highest_price", lambda _: 0.0)
    grid = create_grid_site(2000, 0, import_price=0.055, peak_charge_per_kw=charge_per_kw, base_peak_kw=500)
    works = create_site("works", create_load(600, profile="load"), electricity=(1000, 0))
    columns = {"load": np.where(np.arange(HORIZON) == 40, 1, 0.5)}
    district = start_district((grid, works), columns=columns, parameters=parameters)
    district.run_until(1)
    assert list_final_failures(district) == []
    max_price = np.inf if is_simulated else 0.1 * infeasible_price * MAX_PEAK_PRICE_SHARE
    expected = np.where(np.arange(HORIZON) == 39, min(4 * charge_per_kw, max_price), 0.055)
    assert get_prices(district)[ELECTRICITY] == pytest.approx(expected, rel=0.05)
    assert district.state.schedule.plan.power_w[0, ELECTRICITY].min() == pytest.approx(-600_000, abs=1000)


@pytest.mark.parametrize("own_kw", [400, -400])
def test_correction_keeps_the_contract_of_a_grid_site_with_devices_of_its_own(own_kw):
    device = create_load(own_kw) if own_kw > 0 else Pv(profile=1.0, peak_kw=-own_kw)
    grid = create_grid_site(1000, 2000, device).devices[0]
    line = CurtailableLoad(market="electricity", profile=1.0, scale_kw=190, min_fraction=0, cost_per_kwh=1.0)
    sites = (
        create_site("grid", grid, device, electricity=(2000, 2000)),
        create_site("works", create_load(750 - own_kw), line, electricity=(2000, 0)),
    )
    district = start_district(sites, [create_step(200, 17, 13)])
    for time_s in range(17 * 60, 18 * 60, 3):
        district.run_until(time_s / 60)
    district.run_until(31)
    import_kw = own_kw - 4 * district.bills[1][1][0].metered_wh[ELECTRICITY] / 1000
    assert 990 < import_kw <= 1000


def test_roll_delay_does_not_delay_drift():
    sites = create_grid_site(2000, 500), create_site("works", create_load(500), electricity=(1500, 0))
    district = start_district(
        sites, [create_step(300, 15.25, 5)], parameters=MarketParameters(roll_delay_ms=100_000)
    )
    district.run_until(15.2)
    interval = district.time_ms // INTERVAL_MS
    assert district.state.schedule.plan.first_interval == interval
    district.run_until(15.5)
    assert district.solve_ends[-1].trigger == Trigger.ROLL
    assert district.state.schedule.plan.first_interval == interval + 1
    assert district.state.schedule.plan.shift_w[ELECTRICITY, 0] < 0


@pytest.mark.parametrize(
    ("change_kw", "shed_kw", "grid_state"),
    [
        *product((-5, 0, 5), (0, 200), ["no tariff"]),
        *product((-50, -5, 0, 5, 50), (0, 200), ["offer", "no offer"]),
        (50, 200, "outage"),
        pytest.param(
            50, 200, "no tariff", marks=mark_known_bug("the others balance a held site at their costs")
        ),
    ],
)
def test_held_grid_connection_does_not_turn_a_residual_into_a_scarcity_price(
    request, change_kw, shed_kw, grid_state
):
    if grid_state == "no tariff":
        request.getfixturevalue("disable_grid_offer")
    if grid_state == "no offer":
        request.getfixturevalue("sign_plain_tariffs")
    line = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=shed_kw, min_fraction=0, cost_per_kwh=20
    )
    works = create_site("works", create_load(1, profile="load"), line, electricity=(1500, 0))
    silence = SiteSilent(sites=("grid",), at_minute=1)
    second_grids = create_grid_site(1000, 0).devices * (grid_state == "outage")
    sites = create_grid_site(2000, 500, *second_grids), works
    district = start_district(sites, [silence], {"load": [500] * HORIZON})
    if second_grids:
        take_out_of_service(district, 0, device_index=1)
    district.run_until(2)
    forecast = copy.deepcopy(district.agents[1].planner.forecast)
    forecast.columns["load"] += change_kw
    district.agents[1].controller.set_forecast(forecast, is_material=True)
    for minute in (3, 16, 31):
        district.run_until(minute)
        assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, abs=0.015)
    assert {end.failure for end in district.solve_ends} == {None}


@pytest.mark.parametrize(("load_kw", "new_load_kw"), [(200, 0), (400, 0), (100, 450)])
def test_price_does_not_overshoot_where_every_site_is_at_a_bound(load_kw, new_load_kw):
    """The battery prolongs the first solves, in which the steps of the heat market shrink."""
    battery = Storage(market="electricity", capacity_kwh=470, max_kw=235, initial_kwh=235, efficiency=0.9)
    sites = (
        create_grid_site(550, 0, import_price="tariff"),
        create_site("offices", create_load(100), battery, electricity=(1000, 470)),
        create_site("works", create_load(1, "heat", "load"), heat=(450, 0)),
        create_boiler_site(450),
    )
    columns = {"tariff": np.repeat([0.1, 0.2, 0.3, 0.2], 24), "load": [load_kw] * HORIZON}
    district = start_district(sites, columns=columns)
    district.run_until(5)
    forecast = copy.deepcopy(district.agents[2].planner.forecast)
    forecast.columns["load"][:] = new_load_kw
    district.agents[2].controller.set_forecast(forecast, is_material=True)
    for minute in (5.5, 6):
        district.run_until(minute)
    assert district.state.schedule.plan.power_w[2, HEAT] == pytest.approx(1000 * new_load_kw)
    assert get_prices(district)[HEAT] == pytest.approx(0.07, abs=0.005)


@pytest.mark.parametrize(("delta_kw", "ramp_kw"), [(-150, 100), (-350, 60), (180, 50)])
def test_planning_resumes_after_a_load_change_beyond_the_only_supplier_s_ramp(delta_kw, ramp_kw):
    sites = create_heat_sites(create_boiler_site(600, ramp_kw=ramp_kw), 1, "load")
    district = start_district(sites, columns={"load": [400] * HORIZON}, reading_period_ms=300_000)
    district.run_until(5)
    district.agents[1].planner.forecast.columns["load"][1:] += delta_kw
    works = district.agents[1]
    works.controller.set_forecast(copy.copy(works.planner.forecast), is_material=True)
    outputs_kw = [400]
    for interval in range(1, 10):
        district.run_until(15 * interval + 1)
        outputs_kw.append(-district.physics.compute_power_w()[2, HEAT] / 1000)
    assert np.abs(np.diff(outputs_kw)).max() <= ramp_kw + 0.01
    assert outputs_kw[-1] == pytest.approx(400 + delta_kw, rel=0.06)
    is_published = [end.failure is None for end in district.solve_ends if not end.is_retried]
    assert len(list(groupby(is_published))) == 3, "solves fail again after the first relaxed plan"
    assert district.state.schedule.plan.first_interval == district.time_ms // INTERVAL_MS + 1


def test_ramp_from_local_control_does_not_block_the_first_schedule():
    district = start_district(create_heat_sites(create_boiler_site(1000, ramp_kw=500), 800))
    # As in a live agent, which runs its idle boiler under local control until a schedule binds.
    boiler = district.agents[2]
    boiler.planner.record_state(0, boiler.controller.interval, 0.0)
    district.run_until(16)
    assert list_final_failures(district) == []
    assert district.physics.compute_power_w()[2, HEAT] == pytest.approx(-800_000, rel=0.06)


@pytest.mark.parametrize("market", ["electricity", "heat"])
def test_failed_solves_do_not_relax_a_ramp_that_did_not_cause_them(market):
    """The engine would gain from starting at full power, since its cost falls when the boiler returns."""
    engine = Generator(market=market, max_kw=250, cost_per_kwh="cost", ramp_kw=5)
    sites = (
        *create_heat_sites(create_boiler_site(400), 300),
        create_site("engine", engine, **{market: (0, 250)}),
    )
    outage = DeviceOutage(sites=("boiler",), device_type="generator", at_minute=1, duration_minutes=43)
    columns = {"cost": np.where(np.arange(HORIZON) < 3, 3, 0.01)}
    district, plans = list_published_plans(44.5, sites, [outage], columns, reading_period_ms=300_000)
    assert list_final_failures(district) and plans[-1].first_interval == district.time_ms // INTERVAL_MS + 1
    assert max(-plan.power_w[3, :, 0].sum() for plan in plans) <= 1000 * 4 * engine.ramp_kw + 1


def test_relaxed_ramp_is_passed_only_by_the_shortage_and_only_in_its_market():
    engine = Generator(market="electricity", max_kw=300, cost_per_kwh=0.01, ramp_kw=5)
    standby = Generator(market="heat", max_kw=400, cost_per_kwh=0.5)
    sites = (
        *create_heat_sites(create_boiler_site(1000, ramp_kw=20), 500),
        create_site("engine", engine, electricity=(0, 300)),
        create_site("standby", standby, heat=(0, 400)),
    )
    district = start_district(sites)
    for agent in district.agents[2:4]:
        agent.planner.record_state(0, agent.controller.interval, 0.0)
    district.run_until(0)
    first_w = -district.state.schedule.plan.power_w[..., 0]
    assert first_w[3, ELECTRICITY] <= 5001
    assert first_w[2, HEAT] <= 100_000 + 2 * TOLERANCE_W


COUPLED_PLANTS = {
    "chp": (Chp(max_kw=500, heat_to_power_ratio=2.0, cost_per_kwh=0.25), (0, 500)),
    "heat pump": (HeatPump(max_kw=250, cop=4.0), (250, 0)),
}


@pytest.mark.parametrize("heat_limit_kw", [1000, 3000])
@pytest.mark.parametrize("adder_micros", [60_000, 3_000_000])
@pytest.mark.parametrize("plant", COUPLED_PLANTS)
def test_electricity_range_does_not_keep_a_plant_from_ending_a_heat_shortage(
    plant, adder_micros, heat_limit_kw
):
    device, limits_kw = COUPLED_PLANTS[plant]
    loads = create_load(600), create_load(800, "heat")
    sites = (
        create_grid_site(1000, 0),
        create_site("works", *loads, electricity=(700, 0), heat=(1000, 0)),
        create_site("plant", device, electricity=limits_kw, heat=(0, heat_limit_kw)),
    )
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=adder_micros))
    district = start_district(sites, parameters=parameters)
    district.run_until(1)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[2, HEAT] == pytest.approx(-800_000, abs=TOLERANCE_W)
    assert get_prices(district).max() < 0.25 and not district.flags


@pytest.mark.parametrize(
    ("plant", "cost_per_kwh", "adder_micros"),
    [
        *((plant, 3, 120_000) for plant in ("boiler", *COUPLED_PLANTS)),
        ("boiler", 0.8, 120_000),
        ("boiler", 3, 3_000_000),
    ],
)
def test_range_does_not_shed_load(plant, cost_per_kwh, adder_micros):
    boiler = create_boiler_site(1000).devices[0]
    device, limits_kw = COUPLED_PLANTS.get(plant, (boiler, (0, 0)))
    process = CurtailableLoad(
        market="heat", profile=1.0, scale_kw=800, min_fraction=0, cost_per_kwh=cost_per_kwh
    )
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(600), process, electricity=(700, 0), heat=(1000, 0)),
        create_site("plant", device, electricity=limits_kw, heat=(0, 1000)),
    )
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=adder_micros))
    district, plans = list_published_plans(1, sites, parameters=parameters)
    assert min(plan.power_w[1, HEAT].min() for plan in plans) == pytest.approx(800_000, abs=TOLERANCE_W)
    assert max(plan.prices.max() for plan in plans) < PRICE_SCALE / 4 and not district.flags


@pytest.mark.parametrize("adder_micros", [120_000, 3_000_000])
@pytest.mark.parametrize("round_ms", [600, 1000])
def test_range_does_not_shed_load_after_a_solve_that_had_no_time_to_retry(
    round_ms, adder_micros, monkeypatch
):
    monkeypatch.setattr(in_process, "ROUND_MS", round_ms)
    process = CurtailableLoad(market="heat", profile=1.0, scale_kw=800, min_fraction=0, cost_per_kwh=3)
    works = create_site("works", create_load(600), process, electricity=(700, 0), heat=(1000, 0))
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=adder_micros))
    district = start_district(
        (create_grid_site(1000, 0), works, create_boiler_site(1000)), parameters=parameters
    )
    district.run_until(-1)
    assert district.state.schedule.plan.power_w[1, HEAT] == pytest.approx(800_000, abs=TOLERANCE_W)
    assert get_prices(district).max() < 0.25 and not district.flags


@pytest.mark.parametrize("cost_per_kwh", [1.5, 3.5])
def test_shift_does_not_set_a_scarcity_price_below_the_cap(cost_per_kwh):
    process = CurtailableLoad(
        market="heat", profile=1.0, scale_kw=200, min_fraction=0, cost_per_kwh=cost_per_kwh
    )
    sites = *create_heat_sites(create_boiler_site(790), 580), create_site("process", process, heat=(300, 0))
    district = start_district(sites, [create_step(200, 1, 10, "heat")])
    for minute in (3, 6, 11, 16, 31):
        district.run_until(minute)
        assert get_prices(district)[HEAT].max() < 0.1


def test_generators_together_pass_their_ramps_only_by_the_shortage():
    boiler = create_boiler_site(1000, ramp_kw=20)
    standby = create_site("standby", Generator(market="heat", max_kw=400, cost_per_kwh=0.5), heat=(0, 400))
    second = create_site("second", *boiler.devices, heat=(0, 1000))
    district = start_district((*create_heat_sites(boiler, 540), second, standby))
    for agent in district.agents[2:4]:
        agent.planner.record_state(0, agent.controller.interval, 0.0)
    district.run_until(0)
    assert -district.state.schedule.plan.power_w[2:4, HEAT, 0].sum() <= 140_000 + 2 * TOLERANCE_W


@pytest.mark.parametrize("is_one_site", [False, True])
def test_generator_passes_its_ramp_by_the_share_that_another_cannot_supply(is_one_site):
    large, small = (create_boiler_site(max_kw, ramp_kw=20).devices[0] for max_kw in (1000, 40))
    standby = create_site("standby", Generator(market="heat", max_kw=400, cost_per_kwh=0.5), heat=(0, 400))
    devices = ((large, small), ()) if is_one_site else ((large,), (small,))
    first, second = (
        create_site(f"boiler-{index}", *item, heat=(0, 1040)) for index, item in enumerate(devices)
    )
    district = start_district((*create_heat_sites(first, 540), second, standby))
    for agent in district.agents[2:4]:
        for index in range(len(agent.planner.timelines)):
            agent.planner.record_state(index, agent.controller.interval, 0.0)
    district.run_until(0)
    assert list_final_failures(district) == []
    assert -district.state.schedule.plan.power_w[2:4, HEAT, 0].sum() <= 140_000 + 1.5 * TOLERANCE_W


def test_generators_together_pass_their_ramps_only_by_the_share_that_another_cannot_supply():
    standby = create_site("standby", Generator(market="heat", max_kw=400, cost_per_kwh=0.5), heat=(0, 400))
    first, *others = (
        create_site(f"boiler-{index}", *create_boiler_site(max_kw, ramp_kw=20).devices, heat=(0, 1000))
        for index, max_kw in enumerate((1000, 1000, 40))
    )
    district = start_district((*create_heat_sites(first, 640), *others, standby))
    for agent in district.agents[2:5]:
        agent.planner.record_state(0, agent.controller.interval, 0.0)
    district.run_until(0)
    assert -district.state.schedule.plan.power_w[2:5, HEAT, 0].sum() <= 240_000 + 2 * TOLERANCE_W


@pytest.mark.parametrize(
    ("small_kws", "rising_count"), [((40, 130), 0), ((25, 40, 110, 150), 0), ((), 3), ((40,), 2)]
)
def test_later_retries_pass_the_ramps_only_by_the_shortage(small_kws, rising_count):
    """Small boilers reach their maximum in turn. A site whose fixed supply rises only seems to ramp."""
    standby = create_site("standby", Generator(market="heat", max_kw=400, cost_per_kwh=0.5), heat=(0, 400))
    first, *others = (
        create_site(f"boiler-{index}", *create_boiler_site(max_kw, ramp_kw=20).devices, heat=(0, 1000))
        for index, max_kw in enumerate((1000, 1000, *small_kws))
    )
    rising = [
        create_site(f"waste-{index}", create_load(-20, "heat", "rise"), heat=(0, 100))
        for index in range(rising_count)
    ]
    sites = (*create_heat_sites(first, 1100), *others, standby, *rising)
    district = start_district(sites, columns={"rise": np.arange(HORIZON) > 0})
    boilers = slice(2, 3 + len(others))
    for agent in district.agents[boilers]:
        agent.planner.record_state(0, agent.controller.interval, 0.0)
    district.run_until(0)
    assert list_final_failures(district) == []
    assert -district.state.schedule.plan.power_w[boilers, HEAT, 0].sum() <= 700_000 + 2 * TOLERANCE_W


def run_shortfall(repair_minute, end_minute, shortfall_kw=800, **keys):
    """The boiler misses its rows without declaring an outage. The works sheds heat at a price of 0.3."""
    process = CurtailableLoad(market="heat", profile=1.0, scale_kw=800, min_fraction=0, cost_per_kwh=0.3)
    works = create_site("works", create_load(600), process, electricity=(700, 0), heat=(1000, 0))
    shortfall = LoadStep(("boiler",), "heat", shortfall_kw, at_minute=0, duration_minutes=repair_minute)
    sites = create_grid_site(1000, 0), works, create_boiler_site(1000)
    district = start_district(sites, [shortfall], **keys)
    district.run_until(end_minute)
    return district


@pytest.mark.parametrize(
    ("repair_minute", "end_minute"),
    [(40, 46), (45, 46), (55, 61), (55, 76), (62, 76), (70, 76), (88, 91), (100, 106)],
)
def test_range_does_not_set_the_price_after_missed_rows(repair_minute, end_minute):
    district = run_shortfall(repair_minute, end_minute, reading_period_ms=300_000)
    assert get_prices(district)[HEAT].max() == pytest.approx(0.07, abs=0.005)


@pytest.mark.parametrize("reading_period_ms", [60_000, 300_000])
@pytest.mark.parametrize("end_minute", [46, 61, 76])
@pytest.mark.parametrize(("shortfall_kw", "max_supply_w"), [(800, 65_000), (500, 440_000)])
def test_site_that_still_misses_its_rows_keeps_its_range(
    shortfall_kw, max_supply_w, end_minute, reading_period_ms
):
    district = run_shortfall(90, end_minute, shortfall_kw=shortfall_kw, reading_period_ms=reading_period_ms)
    assert -district.state.schedule.plan.power_w[2, HEAT].min() <= max_supply_w


@pytest.mark.parametrize(("value_per_kwh", "expected_kw"), [(3, 800), (0.25, 800), (0.15, 0)])
def test_agent_serves_a_load_beyond_its_range_if_that_is_worth_the_price(value_per_kwh, expected_kw):
    """The load begins in interval 4. The adder is so high that the collateral covers only 2% of it."""
    line = CurtailableLoad("electricity", "line", 800, min_fraction=0, cost_per_kwh=value_per_kwh)
    sites = create_grid_site(2000, 0), create_site("works", create_load(100), line, electricity=(1000, 0))
    parameters = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=3_000_000))
    district = start_district(sites, columns={"line": np.zeros(HORIZON)}, parameters=parameters)
    district.run_until(20)
    forecast = copy.deepcopy(district.agents[1].planner.forecast)
    forecast.columns["line"][district.time_ms // INTERVAL_MS - forecast.first_interval + 3 :] = 1
    district.agents[1].controller.set_forecast(forecast, is_material=True)
    district.run_until(77)
    bill = district.bills[4][1][1]
    assert bill.scheduled_w[ELECTRICITY] < 300_000
    assert 4 * bill.metered_wh[ELECTRICITY] == pytest.approx(1000 * (100 + expected_kw), rel=0.05)
    if expected_kw:
        assert [line for line in bill.lines if line.kind == LineKind.DEVIATION_ADDER] == []
    district.run_until(106)
    assert district.state.schedule.plan.power_w[1, ELECTRICITY, 8] == pytest.approx(
        1000 * (100 + expected_kw), rel=0.01
    )
