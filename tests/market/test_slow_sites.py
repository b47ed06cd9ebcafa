"""A site that answers within the grace period determines the plan, however quick the others' rounds are."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.balancing import drift_trigger
from gridquorum.market.solve import releases, slow_exchange
from gridquorum.market.solve.site_tracker import RETURN_TIMEOUT_MS
from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.protocol.outcome import FailureCause, Revision, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import (
    ELECTRICITY,
    HEAT,
    HORIZON,
    INTERVAL_MS,
    MARKET_COUNT,
    MARKETS,
    PRICE_SCALE,
)
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent, SiteSlow
from gridquorum.site.specification import Chp, CurtailableLoad, Generator, Storage
from tests.known_bugs import mark_known_bug
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
)
from tests.market.trades import assert_same_trades


@pytest.fixture(autouse=True)
def close_rounds_quickly(monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 25)


@pytest.fixture
def postpone_release(monkeypatch):
    """An infeasible shift is then dropped only after its proof, as an infeasible range or margin is."""
    rows = [row._replace(results=row.results & ~releases.Result.OPEN) for row in releases.RELEASES]
    monkeypatch.setattr(releases, "RELEASES", rows)


@pytest.fixture
def apply_model_choice(has_model, monkeypatch):
    """Without the model each round needs a slow answer, as it does beside several large slow sites."""
    if not has_model:
        monkeypatch.setattr(slow_exchange, "_fit_model", lambda _: None)


def record_slow_site(district, site):
    """The next solve awaits `site` from its start, as after any solve that has heard its late bids."""
    district.state = replace(district.state, slow_sites=(site,))


@cache
def replan_outage(grid_kw, *events):
    """When the engine fails, the grid and then the small standby plant take over.

    Return the plan of that solve, and its duration in ms.
    """
    battery = Storage(market="electricity", capacity_kwh=470, max_kw=235, initial_kwh=235, efficiency=0.9)
    line = CurtailableLoad(market="electricity", profile=1.0, scale_kw=100, min_fraction=0, cost_per_kwh=2)
    engine = Generator(market="electricity", max_kw=400, cost_per_kwh=0.05)
    standby = Generator(market="electricity", max_kw=150, cost_per_kwh=0.4)
    sites = (
        create_grid_site(grid_kw, 200, import_price="tariff"),
        create_site("works", create_load(700), line, engine, electricity=(1500, 400)),
        create_site("offices", create_load(50), battery, electricity=(1000, 470)),
        create_site("standby", standby, electricity=(0, 150)),
    )
    results = []

    def record_result(block, transition):
        if (end := transition.outcome.solve_end) and end.trigger == Trigger.REQUEST:
            assert end.failure is None
            results.append((transition.state.schedule.plan, block.time_ms % 60_000))

    outage = DeviceOutage(sites=("works",), device_type="generator", at_minute=2)
    columns = {"tariff": np.repeat([0.1, 0.2, 0.3, 0.2], 24)}
    district = start_district(sites, (outage, *events), columns, on_block=record_result)
    district.run_until(1)
    # A solve that takes long enough would otherwise take in the outage's drift, which has other prices.
    district.physics.advance = lambda _: []
    district.run_until(2.01)
    assert not district.flags
    return results[0]


@pytest.mark.parametrize("delay_ms", [250, 1000])
@pytest.mark.parametrize(("site", "grid_kw"), [("grid", 1500), ("offices", 1500), ("standby", 750)])
def test_slow_site_gets_the_row_and_the_prices_of_a_punctual_one(site, grid_kw, delay_ms):
    expected, _ = replan_outage(grid_kw)
    plan, duration_ms = replan_outage(grid_kw, SiteSlow(sites=(site,), at_minute=1, delay_ms=delay_ms))
    assert plan.rounds.all()
    assert plan.prices[ELECTRICITY] == pytest.approx(expected.prices[ELECTRICITY], rel=0.05)
    assert duration_ms < 45_000


@pytest.mark.parametrize(("has_model", "delay_ms"), [(False, 1900), (True, 4500)])
@pytest.mark.usefixtures("postpone_release", "apply_model_choice")
def test_release_after_the_closing_deadline_still_awaits_a_slow_site(delay_ms):
    """Nobody can follow the shift of heat, which the paced rounds prove only after the search deadline."""
    loads = create_load(200), create_load(1000, "heat")
    works = create_site("works", *loads, electricity=(300, 0), heat=(1500, 0))
    events = (
        SiteSlow(sites=("grid",), at_minute=0.5, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="heat", delta_kw=300, at_minute=1),
    )
    district = start_district((create_grid_site(500, 100), works, create_boiler_site(1000)), events)
    if delay_ms > district.district.genesis.parameters.grace_ms:
        district.run_until(0.9)
        record_slow_site(district, 0)
    district.run_until(2.01)
    assert district.solve_ends[2].revisions == (Revision.SHIFT,)
    assert district.time_ms % 60_000 > 20_000
    assert district.solve_ends[-1].failure is None
    assert district.state.schedule.plan.rounds.all()


def start_chp_district(events, on_block, **keys):
    battery = Storage(market="electricity", capacity_kwh=200, max_kw=100, initial_kwh=100, efficiency=0.92)
    chp = Chp(max_kw=300, cost_per_kwh=0.25, heat_to_power_ratio=1.2)
    loads = create_load(350, profile="load"), create_load(250, "heat")
    sites = (
        create_grid_site(2000, 300, import_price="tariff"),
        create_boiler_site(900, ramp_kw=100),
        create_site("chp", chp, electricity=(0, 300), heat=(0, 360)),
        create_site("works", *loads, electricity=(900, 150), heat=(450, 0)),
        create_site("offices", *loads, battery, electricity=(900, 150), heat=(450, 0)),
    )
    hours = np.arange(HORIZON) // 4
    columns = {
        "tariff": np.where((hours >= 8) & (hours < 17), 0.3, 0.12),
        "load": 0.7 + 0.3 * np.sin(hours / 3.82),
    }
    return start_district(sites, events, columns, on_block=on_block, **keys)


def run_cold_solves(*events):
    """Return the district after its first roll, and the plans that it has published."""
    plans = []

    def record_plan(_, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plans.append(transition.state.schedule.plan)

    district = start_chp_district(events, record_plan)
    district.run_until(-1)
    return district, plans


@pytest.mark.parametrize(
    ("site", "delay_ms"), [("boiler", 3000), ("boiler", 3700), ("boiler", 4500), ("offices", 1900)]
)
def test_cold_solve_beside_a_slow_site_certifies_no_wrong_plan_and_trades_at_no_wrong_price(site, delay_ms):
    district, plans = run_cold_solves(SiteSlow(sites=(site,), at_solve=1, at_round=1, delay_ms=delay_ms))
    assert plans[-1].is_certified
    heat_prices = plans[-1].prices[HEAT] / PRICE_SCALE
    assert (heat_prices.min(), heat_prices.max()) == pytest.approx((-0.042, 0.108), abs=0.01)
    assert sum(plan.is_certified for plan in plans) == 1
    assert_same_trades(district, run_cold_solves()[0])
    district.run_until(1)
    assert list_final_failures(district) == []


@pytest.mark.parametrize(
    "delays_ms",
    [
        {"grid": 5500, "boiler": 4500, "chp": 4000, "offices": 3000},
        {"grid": 4000, "boiler": 5500, "chp": 800, "works": 400, "offices": 2500},
        {"grid": 7000, "boiler": 7000, "chp": 7000, "offices": 7000},
    ],
)
def test_district_gets_a_first_plan_although_no_single_solve_has_enough_slow_answers(delays_ms):
    events = [SiteSlow(sites=(site,), at_solve=1, at_round=1, delay_ms=ms) for site, ms in delays_ms.items()]
    district = start_chp_district(events, None)
    district.run_until(-8)
    assert district.state.schedule is not None and district.state.schedule.plan.rounds.all()
    assert {failure.cause for failure in list_final_failures(district)} <= {FailureCause.TIMEOUT}


@mark_known_bug("journal/bugs/bug-slow-sites-time-out-every-solve.md")
def test_first_solve_beside_several_large_slow_sites_is_published():
    delays_ms = {"grid": 5500, "boiler": 4500, "chp": 4000, "offices": 3000}
    events = [SiteSlow(sites=(site,), at_solve=1, at_round=1, delay_ms=ms) for site, ms in delays_ms.items()]

    def check_solve(_, transition):
        if (end := transition.outcome.solve_end) and not end.is_retried:
            assert end.failure is None

    start_chp_district(events, check_solve).run_until(-14)


def run_load_steps(slow_site, delay_ms, step_times_s, awaited_site=None):
    """Return the district, and for each step the seconds until a plan repays it."""
    markets = [index % MARKET_COUNT for index in range(len(step_times_s))]
    steps = [
        LoadStep(sites=("works",), market=MARKETS[market], delta_kw=120, at_minute=time_s / 60)
        for market, time_s in zip(markets, step_times_s, strict=True)
    ]
    solves, start_times_s = [], {}

    def record_solve(block, transition):
        time_s, outcome = (block.time_ms - start_ms) / 1000, transition.outcome
        if solve := outcome.open_solve:
            start_times_s[solve.solve] = (solve.target_time_ms - start_ms) / 1000
        if (end := outcome.solve_end) and end.failure is None:
            shift_w = transition.state.schedule.plan.shift_w[:, 0]
            solves.append((start_times_s[end.solve], time_s, shift_w))

    slow = SiteSlow(sites=(slow_site,), at_minute=1, delay_ms=delay_ms)
    district = start_chp_district([slow, *steps], record_solve)
    start_ms = district.time_ms + INTERVAL_MS
    district.run_until(1)
    if awaited_site is not None:
        record_slow_site(district, awaited_site)
    for time_s in range(step_times_s[0] - 2, step_times_s[-1] + 60):
        district.run_until(time_s / 60)
    latencies_s = []
    for market, step_s in zip(markets, step_times_s, strict=True):
        old_w = [shift_w for start_s, _, shift_w in solves if start_s <= step_s][-1][market]
        # The step's whole power is known only after POWER_SPAN_MS.
        ends_s = (
            end_s
            for start_s, end_s, shift_w in solves
            if start_s >= step_s + POWER_SPAN_MS / 1000 and shift_w[market] < old_w - 5000
        )
        latencies_s.append(next(ends_s, np.inf) - step_s)
    return district, latencies_s


@pytest.mark.parametrize(
    ("slow_site", "delay_ms", "step_times_s"),
    [("grid", 3000, (120, 145)), ("grid", 4500, (120, 126, 170)), ("chp", 4500, (120, 135))],
)
def test_drift_is_planned_within_a_minute_although_a_solve_with_a_slow_site_is_open(
    slow_site, delay_ms, step_times_s
):
    district, latencies_s = run_load_steps(slow_site, delay_ms, step_times_s)
    assert max(latencies_s) < 60
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.rounds.all()


def test_inaccurate_solve_is_repeated_although_its_rounds_were_forced(monkeypatch):
    """The forced rounds end after the closing deadline, before the cold search has converged."""
    monkeypatch.setattr(in_process, "ROUND_MS", 1700)
    district = start_chp_district([], None, parameters=MarketParameters(min_round_count=20))
    district.run_until(0)
    first, repeat, *_ = district.solve_ends
    assert (first.failure, repeat.trigger, repeat.failure) == (None, Trigger.REQUEST, None)
    assert district.state.warm_start.overdue_count == 0


@pytest.mark.parametrize(("has_model", "step_s"), [(False, 160), (True, 140)])
@pytest.mark.usefixtures("apply_model_choice")
def test_repeat_of_an_overdue_solve_gives_way_to_drift(step_s):
    """With the model, the repeat follows an early plan."""
    district, latencies_s = run_load_steps("grid", 4500, (120, step_s), awaited_site=0)
    causes = [(end.trigger, end.failure and end.failure.cause) for end in district.solve_ends[2:5]]
    assert causes == [
        (Trigger.DRIFT, None),
        (Trigger.REQUEST, FailureCause.SUPERSEDED),
        (Trigger.DRIFT, None),
    ]
    assert max(latencies_s) < 60


@pytest.mark.parametrize(("delay_ms", "step_s"), [(4500, 126), (4500, 140), (3000, 126), (1900, 126)])
def test_drift_of_a_meter_without_allowance_is_planned_within_a_minute(delay_ms, step_s, monkeypatch):
    monkeypatch.setattr(drift_trigger, "ALLOWANCE_BURST_COUNT", 1)
    _, latencies_s = run_load_steps("grid", delay_ms, (120, step_s))
    assert max(latencies_s) < 60


@pytest.mark.parametrize(
    ("has_model", "outage_s", "is_taken_in"),
    [(False, 140, True), (False, 149, False), (True, 130, True), (True, 140, False), (True, 149, False)],
)
@pytest.mark.usefixtures("apply_model_choice")
def test_late_outage_fails_no_solve_that_awaits_a_slow_site(outage_s, is_taken_in):
    """The drift solve opens at 122 s. With the model, it ends after 12 s unless it takes in the outage."""
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=4800),
        LoadStep(sites=("works",), market="electricity", delta_kw=120, at_minute=2),
        DeviceOutage(sites=("chp",), device_type="chp", at_minute=outage_s / 60),
    )
    district = start_chp_district(events, None)
    district.run_until(1)
    record_slow_site(district, 0)
    for time_s in range(118, 155):
        district.run_until(time_s / 60)
    (end,) = (end for end in district.solve_ends if end.trigger == Trigger.DRIFT)
    assert end.failure is None and (Revision.WITHDRAWAL in end.revisions) == is_taken_in
    district.run_until(3.5)
    assert not district.state.schedule.plan.power_w[2].any(), "the failed CHP is still scheduled"


def run_drift_beside_slow_grid(events, *extra_sites, on_plan=None, is_awaited=False):
    """The grid connection is marginal throughout. Return the district, and each plan after a load step."""
    sites = (
        create_grid_site(2000, 200, import_price="tariff"),
        create_site("factory", create_load(600, profile="work"), electricity=(1500, 0)),
        create_site("offices", create_load(300, profile="work"), electricity=(1000, 400)),
        *extra_sites,
    )
    columns = {
        "tariff": np.repeat([0.2, 0.3, 0.2, 0.1, 0.2], [32, 16, 12, 32, 4]),
        "work": np.repeat([1, 0.3, 1], [40, 52, 4]),
    }
    plans = []

    def record_plan(block, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plans.append(transition.state.schedule.plan)
            if on_plan:
                on_plan(block.time_ms, plans[-1])

    step = LoadStep(sites=("offices",), market="electricity", delta_kw=150, at_minute=2)
    district = start_district(sites, (step, *events), columns, on_block=record_plan)
    district.run_until(1)
    if is_awaited:
        record_slow_site(district, 0)
    plans.clear()
    for time_s in range(118, 240):
        district.run_until(time_s / 60)
    return district, plans


def assert_slow_sites_are_heard(district, plans, is_awaited, has_early_plan=False):
    """Until a solve has awaited them, a provisional plan may lack them, and its repeat may give way."""
    causes = {end.failure.cause for end in district.solve_ends if end.failure}
    assert causes <= (set() if is_awaited and not has_early_plan else {FailureCause.SUPERSEDED})
    assert plans[-1].rounds.all()
    assert all(plan.rounds.all() or not (is_awaited or plan.is_certified) for plan in plans)


def assert_tariff_prices(plans):
    assert plans
    for plan in plans:
        prices = plan.prices[ELECTRICITY] / PRICE_SCALE
        assert (prices.min(), prices.max()) == pytest.approx((0.1, 0.31), abs=0.02)


@pytest.mark.parametrize("is_awaited", [False, True])
@pytest.mark.parametrize("delay_ms", [2200, 4500])
def test_drift_fails_no_solve_that_only_a_slow_site_can_balance(delay_ms, is_awaited):
    slow = SiteSlow(sites=("grid",), at_minute=1, delay_ms=delay_ms)
    step = LoadStep(sites=("factory",), market="electricity", delta_kw=200, at_minute=2.1)
    district, plans = run_drift_beside_slow_grid((slow, step), is_awaited=is_awaited)
    assert_slow_sites_are_heard(district, plans, is_awaited)
    assert_tariff_prices(plans)


@pytest.mark.parametrize("delta_kw", [200, 600])
def test_second_step_that_only_a_slow_site_can_balance_is_planned_within_a_minute(delta_kw):
    step_s, end_times_s = 126, []

    def record_end_time(time_ms, plan):
        """The first step alone shifts 17 kW."""
        if plan.shift_w[ELECTRICITY, 0] < -30_000:
            end_times_s.append(time_ms % INTERVAL_MS / 1000)

    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=4500),
        LoadStep(sites=("factory",), market="electricity", delta_kw=delta_kw, at_minute=step_s / 60),
    )
    run_drift_beside_slow_grid(events, on_plan=record_end_time)
    assert end_times_s[0] - step_s < 60


@pytest.mark.parametrize("seed", range(8))
def test_any_second_step_beside_a_slow_supplier_is_planned_within_a_minute(seed):
    generator, end_times_s = np.random.default_rng(seed), []
    step_s, delay_ms = generator.uniform(120, 175), int(generator.uniform(2200, 10_000))

    def record_end_time(time_ms, plan):
        """The first step alone shifts -17 kW."""
        shift_w = plan.shift_w[ELECTRICITY, 0]
        if shift_w < -30_000 if delta_kw > 0 else shift_w > 5_000:
            end_times_s.append(time_ms % INTERVAL_MS / 1000)

    delta_kw = int(generator.choice([200, 600, -300]))
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=delay_ms),
        LoadStep(sites=("factory",), market="electricity", delta_kw=delta_kw, at_minute=step_s / 60),
    )
    battery = Storage(market="electricity", capacity_kwh=400, max_kw=200, initial_kwh=200, efficiency=0.9)
    sites = [create_site("battery", battery, electricity=(200, 200))] * (seed % 2)
    district, _ = run_drift_beside_slow_grid(events, *sites, on_plan=record_end_time)
    assert 0 < end_times_s[0] - step_s < 60
    assert not any(end.failure and not end.is_retried for end in district.solve_ends)


@pytest.mark.parametrize("delay_ms", [2100, 2500])
def test_large_slow_site_is_heard_beside_a_small_one(delay_ms):
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=delay_ms),
        SiteSlow(sites=("kiosk",), at_minute=1, delay_ms=1900),
    )
    kiosk = create_site("kiosk", create_load(10), electricity=(30, 0))
    district, plans = run_drift_beside_slow_grid(events, kiosk)
    assert not any(end.failure for end in district.solve_ends)
    assert_slow_sites_are_heard(district, plans, is_awaited=False)
    assert plans[-1].is_certified
    assert_tariff_prices(plans)


@pytest.mark.parametrize("delay_ms", [1500, 3000, 7000])
def test_certified_plan_gives_a_small_slow_site_a_row_that_it_has_signed(delay_ms):
    kiosk = create_site("kiosk", create_load(10), electricity=(30, 0))
    _, plans = run_drift_beside_slow_grid([SiteSlow(sites=("kiosk",), at_minute=0, delay_ms=delay_ms)], kiosk)
    if not (bid_rounds := [plan.rounds[3] for plan in plans if plan.is_certified]):
        pytest.fail("no plan is certified")
    assert all(bid_rounds)


def start_full_connection(*events):
    """Only the flexible site can make up for a step of the works' load."""
    load = CurtailableLoad(market="electricity", profile=1.0, scale_kw=250, min_fraction=0, cost_per_kwh=0.6)
    sites = (
        create_grid_site(380, 100),
        create_site("works", create_load(200), electricity=(500, 0)),
        create_site("flexible", load, electricity=(500, 0)),
    )
    return start_district(sites, events)


def test_scarce_price_cuts_no_fallback_of_a_small_slow_site():
    """The new last interval of each roll is scarce, and only the kiosk's fallback covers it."""
    load = CurtailableLoad(market="electricity", profile=1.0, scale_kw=600, min_fraction=0, cost_per_kwh=8)
    sites = (
        create_grid_site(380, 100),
        create_site("works", load, electricity=(1000, 0)),
        create_site("kiosk", create_load(10), electricity=(30, 0)),
    )
    district = start_district(sites, [SiteSlow(sites=("kiosk",), at_minute=1, delay_ms=1500)])
    district.run_until(31)
    assert not any(Revision.FALLBACKS in end.revisions for end in district.solve_ends)
    plan = district.state.schedule.plan
    assert plan.rounds.all() and (plan.power_w[2, ELECTRICITY] == 10_000).all()


@pytest.mark.parametrize("delay_ms", [3000, 7000])
def test_correction_awaits_the_slow_site_that_alone_can_relieve_the_limit(delay_ms):
    district = start_full_connection(
        SiteSlow(sites=("flexible",), at_minute=1, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="electricity", delta_kw=60, at_minute=2),
    )
    district.run_until(1)
    record_slow_site(district, 2)
    district.run_until(3)
    corrections = [end for end in district.solve_ends if end.trigger == Trigger.CORRECTION]
    assert corrections and corrections[0].failure is None
    assert list_final_failures(district) == [] and district.state.schedule.plan.rounds.all()


@pytest.mark.parametrize(("outage_minute", "delay_ms"), [(2.1, 2500), (2.25, 2500), (2.1, 4100), (2.1, 4500)])
@pytest.mark.parametrize("is_awaited", [False, True])
@pytest.mark.parametrize("has_model", [False, True])
@pytest.mark.usefixtures("apply_model_choice")
def test_outage_during_a_drift_solve_is_covered_by_a_slow_site(
    outage_minute, delay_ms, is_awaited, has_model
):
    """With the model, the solve can end before the outage."""
    battery = Storage(market="electricity", capacity_kwh=400, max_kw=200, initial_kwh=200, efficiency=0.9)
    generator = Generator(market="electricity", max_kw=400, cost_per_kwh=0.15)
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=delay_ms),
        DeviceOutage(sites=("plant",), device_type="generator", at_minute=outage_minute),
    )
    district, plans = run_drift_beside_slow_grid(
        events,
        create_site("plant", generator, electricity=(0, 400)),
        create_site("store", battery, electricity=(200, 200)),
        is_awaited=is_awaited,
    )
    is_taken_in = any(Revision.WITHDRAWAL in end.revisions for end in district.solve_ends)
    assert is_taken_in or has_model or not is_awaited
    assert not plans[-1].power_w[3].any(), "the failed plant is still scheduled"
    assert_slow_sites_are_heard(district, plans, is_awaited, has_early_plan=has_model)
    assert_tariff_prices(plans)


@pytest.mark.parametrize("delay_ms", [1900, 2800, 4500])
@pytest.mark.usefixtures("postpone_release")
def test_late_release_awaits_the_first_bid_of_a_slow_site(delay_ms):
    """Nobody can follow the shift of heat, so it is dropped after the closing deadline."""
    loads = create_load(200), create_load(1000, "heat")
    works = create_site("works", *loads, electricity=(300, 0), heat=(1500, 0))
    events = (
        SiteSlow(sites=("grid",), at_minute=0.5, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="heat", delta_kw=300, at_minute=1),
    )
    district = start_district((create_grid_site(500, 100), works, create_boiler_site(1000)), events)
    district.run_until(0.9)
    record_slow_site(district, 0)
    district.run_until(2.01)
    assert district.solve_ends[2].revisions == (Revision.SHIFT,) and list_final_failures(district) == []
    assert district.state.schedule.plan.rounds.all()
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, abs=0.02)


@pytest.mark.parametrize("delay_ms", [3500, 4500])
@pytest.mark.usefixtures("postpone_release")
def test_pacing_leaves_time_to_drop_an_infeasible_shift(delay_ms):
    loads = create_load(200), create_load(1000, "heat")
    works = create_site("works", *loads, electricity=(300, 0), heat=(1500, 0))
    events = (
        SiteSlow(sites=("boiler",), at_minute=0.5, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="heat", delta_kw=300, at_minute=1),
    )
    district = start_district((create_grid_site(500, 100), works, create_boiler_site(1000)), events)
    district.run_until(0.9)
    record_slow_site(district, 2)
    district.run_until(2.01)
    assert district.solve_ends[2].revisions == (Revision.SHIFT,) and list_final_failures(district) == []
    assert district.state.schedule.plan.rounds.all()


def test_infeasible_shift_of_heat_leaves_a_slow_site_time_for_the_shift_of_electricity():
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=4500),
        LoadStep(sites=("laundry",), market="heat", delta_kw=300, at_minute=2),
    )
    laundry = create_site("laundry", create_load(1000, "heat"), heat=(1500, 0))
    district, plans = run_drift_beside_slow_grid(events, laundry, create_boiler_site(1000))
    assert list_final_failures(district) == []
    assert len(plans) > 1
    assert_slow_sites_are_heard(district, plans, is_awaited=False)
    assert all(plan.shift_w[ELECTRICITY].any() for plan in plans)
    assert_tariff_prices(plans)


def test_late_release_beside_four_slow_sites_has_accurate_prices():
    events = (
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=3200),
        SiteSlow(sites=("offices",), at_minute=1, delay_ms=3700),
        SiteSlow(sites=("kiosk",), at_minute=1, delay_ms=2400),
        LoadStep(sites=("factory",), market="electricity", delta_kw=150, at_minute=2),
        LoadStep(sites=("offices",), market="electricity", delta_kw=-150, at_minute=2),
        SiteSlow(sites=("boiler",), at_minute=1, delay_ms=4500),
        LoadStep(sites=("laundry",), market="heat", delta_kw=300, at_minute=2),
        DeviceOutage(sites=("plant",), device_type="generator", at_minute=2 + 31 / 60),
    )
    _, plans = run_drift_beside_slow_grid(
        events,
        create_site("kiosk", create_load(10), electricity=(30, 0)),
        create_site("laundry", create_load(1000, "heat"), heat=(1500, 0)),
        create_site(
            "plant", Generator(market="electricity", max_kw=200, cost_per_kwh=0.15), electricity=(0, 200)
        ),
        create_boiler_site(1000),
    )
    assert_tariff_prices(plans)


@pytest.mark.parametrize("delay_ms", [1900, 2500])
def test_outage_is_planned_although_a_slow_supplier_was_held_before(delay_ms):
    """The drift solve does not change the prices of heat, so it ends before the boiler's first answer."""
    events = (
        SiteSlow(sites=("boiler",), at_minute=1, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="electricity", delta_kw=120, at_minute=2),
        DeviceOutage(sites=("chp",), device_type="chp", at_minute=2.5),
    )
    district = start_chp_district(events, None)
    district.run_until(1)
    for time_s in range(118, 210):
        district.run_until(time_s / 60)
    assert not district.state.schedule.plan.power_w[2].any(), "the failed CHP is still scheduled"


def test_infeasible_solve_does_not_await_a_supplier_that_is_down():
    """The wait would delay the correction that the engine's outage needs."""
    engine, reserve = (Generator(market="electricity", max_kw=400, cost_per_kwh=cost) for cost in (0.05, 3))
    sites = (
        create_grid_site(500, 200),
        create_site("reserve", reserve, electricity=(0, 400)),
        create_site("engine", engine, electricity=(0, 400)),
        create_site("works", create_load(600), electricity=(1500, 0)),
    )
    events = (
        SiteSilent(sites=("reserve",), at_minute=1),
        DeviceOutage(sites=("engine",), device_type="generator", at_minute=17),
    )
    times_ms = []

    def record_failure_time(block, transition):
        end = transition.outcome.solve_end
        if end and end.trigger == Trigger.REQUEST and end.failure and not end.is_retried:
            times_ms.append(block.time_ms)

    district = start_district(sites, events, on_block=record_failure_time)
    district.run_until(17.01)
    assert list_final_failures(district)[0].cause == FailureCause.INFEASIBLE
    assert times_ms[0] % INTERVAL_MS - 2 * 60_000 < RETURN_TIMEOUT_MS
