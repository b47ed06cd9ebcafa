import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from gridquorum import market
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.outcome import Revision, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import INTERVAL_MS, VECTOR_SHAPE
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.site.specification import ConnectionLimits, CurtailableLoad, FixedLoad, Generator
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario

FLEXIBLE_LOAD = CurtailableLoad(
    market="electricity", profile=1.0, scale_kw=5_000, min_fraction=0, cost_per_kwh=0.2, quadratic_cost=1e-6
)


def create_step(delta_kw, **timing):
    return LoadStep(sites=("site-0",), market="electricity", delta_kw=delta_kw, **({"at_minute": 0} | timing))


def run_step(district, delta_kw):
    step = create_step(delta_kw)
    district.physics.start_event(step)
    district.run(1)
    district.physics.end_event(step)


def test_excess_draw_is_repaid_in_eight_equal_shares():
    district = MeteredDistrict(create_scenario([20_000, 20_000]))
    district.publish()
    run_step(district, 800)
    shift_w = district.publish()
    assert shift_w[0, :8] == pytest.approx([-100_000] * 8, abs=2)
    assert not shift_w[0, 8:].any() and not shift_w[1].any()
    assert shift_w.sum() == -district.state.balancing.drift.accounts[0].drift_qwh
    district.run(9)
    assert district.state.balancing.drift.accounts[0].repaid_qwh == -shift_w.sum()


def test_rounding_of_short_spans_does_not_add_up_to_a_shift():
    # 90 kW is exactly 100 Wh in 4 s, and the rows' errors cancel.
    site_count, span_ms = 101, 4000
    district = MeteredDistrict(create_scenario([90] * site_count), reading_period_ms=span_ms)
    power_w = np.zeros((site_count + 1, *VECTOR_SHAPE))
    power_w[:site_count, 0] = 90_000 + 2 * (np.arange(site_count)[:, None] - site_count // 2)
    district.publish(power_w)
    end_ms = district.start_ms + span_ms
    assert district.commit([reading.entry for reading in district.physics.advance(end_ms)], end_ms) == []
    assert (district.state.metering.reported_until_ms[:site_count] == end_ms).all()
    # A register may round down by 1 Wh, which is 900 W.
    assert abs(district.state.balancing.drift.trigger.power_w.sum()) <= 900
    assert not district.publish(power_w).any()


def test_shift_is_capped_and_the_rest_carried():
    district = MeteredDistrict(create_scenario([500, 500]))
    district.publish()
    run_step(district, 600)
    assert district.publish()[0, :8].tolist() == [-50_000] * 8
    assert district.state.balancing.drift.accounts[0].carried_qwh == pytest.approx(200_000, abs=8)


@pytest.mark.parametrize("factors", [[0], [1.9], [0, 0, 0, 0, 1.9, 1.9, 1.9, 1.9]])
def test_one_lying_meter_stays_within_its_cap(factors):
    scenario = create_scenario([10_000] * 4)
    # Without a feeder nothing flags the meter, so the cap alone has to hold.
    district = MeteredDistrict(
        replace(scenario, sites=tuple(replace(site, feeder=None) for site in scenario.sites))
    )
    shifts_w = [district.publish()]
    for index in range(30):
        district.physics.meters[0].adversaries[:] = [ScaledMeter(factors[index % len(factors)])]
        district.run(1)
        shifts_w.append(district.publish())
    assert np.abs(shifts_w).max() == pytest.approx(0.02 * 40_000_000, abs=8)


@settings(max_examples=25, deadline=None)
@given(
    st.lists(st.tuples(st.integers(-900, 900), st.booleans(), st.booleans()), min_size=1, max_size=14),
    st.integers(0, 99),
)
def test_every_quarter_wh_of_drift_is_accounted_for(steps, seed):
    district = MeteredDistrict(create_scenario([1_000, 300], seed=seed, **NOISE), reading_period_ms=300_000)
    district.publish()
    shifts_w = {}
    for delta_kw, is_published, is_dropped in steps:
        run_step(district, delta_kw)
        if is_published:
            first_interval = district.time_ms // INTERVAL_MS + 1
            shifts_w.update(enumerate(district.publish(drops_shift=is_dropped)[0].tolist(), first_interval))
        account = district.state.balancing.drift.accounts[0]
        bills = [bill for bills in district.bills for bill in bills[:2]]
        assert account.drift_qwh == sum(4 * bill.metered_wh[0] - bill.scheduled_w[0] for bill in bills)
        assert account.repaid_qwh == -sum(shifts_w.get(summary.interval, 0) for summary in district.summaries)
        assert account.repaid_qwh + account.scheduled_qwh == -sum(shifts_w.values())
        assert account.drift_qwh == -sum(shifts_w.values()) + account.carried_qwh + account.written_off_qwh


def test_sites_physically_repay_a_load_step():
    step = create_step(2_000, at_minute=20, duration_minutes=15)
    district = InProcessDistrict(create_scenario([10_000] * 3, extra_devices=[FLEXIBLE_LOAD], events=(step,)))
    district.run_until(20)
    assert {end.trigger for end in district.solve_ends} == {Trigger.ROLL}
    district.run_until(20.1)
    assert district.solve_ends[-1].trigger == Trigger.DRIFT
    district.run_until(180)
    import_kwh = [-bills[3].metered_wh[0] / 1000 for _, bills in district.bills]
    # The optimum imports 45 MW.
    extra_kwh = np.array(import_kwh) - 45_000 / 4
    assert extra_kwh[1] == pytest.approx(2_000 / 6, abs=3)
    assert extra_kwh[3:10] == pytest.approx([-500 / 8] * 7, abs=6)
    account = district.state.balancing.drift.accounts[0]
    assert account.repaid_qwh / 4000 == pytest.approx(500, abs=5)
    assert account.grid_repaid_qwh == pytest.approx(account.repaid_qwh, rel=0.05)
    assert sum(end.trigger == Trigger.DRIFT for end in district.solve_ends) <= 4


def list_drift_solve_minutes(scenario, minute_count):
    """Run in steps of 5 s, and return the minutes at which drift solves ended."""
    district, minutes = InProcessDistrict(scenario), []
    for minute in np.arange(0, minute_count, 1 / 12):
        solve_count = len(district.solve_ends)
        district.run_until(minute)
        minutes += [minute for end in district.solve_ends[solve_count:] if end.trigger == Trigger.DRIFT]
    return minutes


def test_recurring_steps_each_reach_a_schedule_within_seconds():
    steps = tuple(
        create_step(2_000 * (-1) ** index, at_minute=15 * index + 6, duration_minutes=4)
        for index in range(24)
    )
    scenario = create_scenario(
        [5_000] * 6, extra_devices=[replace(FLEXIBLE_LOAD, scale_kw=500)], events=steps
    )
    minutes = list_drift_solve_minutes(scenario, 15 * len(steps))
    for step in steps:
        assert any(0 < minute - step.at_minute <= 0.25 for minute in minutes)


@pytest.mark.parametrize("at_minute", [1, 3, 5.5, 10])
def test_the_next_interval_repays_its_share_of_the_whole_step(at_minute):
    step = create_step(2_000, at_minute=at_minute, duration_minutes=12.5 - at_minute)
    district = InProcessDistrict(create_scenario([10_000] * 3, extra_devices=[FLEXIBLE_LOAD], events=(step,)))
    district.run_until(14.5)
    shift_w = district.state.schedule.plan.shift_w
    assert shift_w[0, 0] == pytest.approx(-2_000_000 * step.duration_minutes / 15 / 8, abs=5_000)


@pytest.mark.parametrize("min_round_count", [0, 20])
def test_only_the_infeasible_shift_is_dropped(min_round_count):
    """The boiler is at its limit, so extra heat drawn cannot be repaid."""
    boiler = Generator(market="heat", max_kw=2_000, cost_per_kwh=0.05)
    devices = [FLEXIBLE_LOAD, boiler, FixedLoad(market="heat", profile=1.0, scale_kw=4_000)]
    timing = {"at_minute": 1, "duration_minutes": 2}
    steps = (create_step(3_000, **timing), replace(create_step(3_000, **timing), market="heat"))
    scenario = create_scenario([10_000, 10_000], extra_devices=devices, events=steps)
    first, second, grid = (replace(site, heat=ConnectionLimits(9_000, 9_000)) for site in scenario.sites)
    second = replace(second, devices=(*second.devices[:2], boiler))
    parameters = MarketParameters(min_round_count=min_round_count)
    district = InProcessDistrict(replace(scenario, sites=(first, second, grid)), parameters)
    district.run_until(16)
    assert any(Revision.SHIFT in end.revisions for end in district.solve_ends)
    assert district.solve_ends[-1].failure is None
    electricity, heat = district.state.balancing.drift.accounts
    assert electricity.scheduled_qwh + electricity.carried_qwh == pytest.approx(400_000, abs=20)
    # The roll also plans the power of each site's first 4 s, in which 1 Wh of rounding is 900 W.
    tolerance_qwh = 20 if min_round_count else 2 * 900
    assert electricity.scheduled_qwh == pytest.approx(400_000, abs=tolerance_qwh)
    assert electricity.written_off_qwh == 0
    assert (heat.scheduled_qwh, heat.written_off_qwh) == (0, pytest.approx(400_000, abs=20))


def test_restored_snapshot_and_competing_blocks_give_the_same_roots():
    blocks = []
    scenario = create_scenario(
        [1_000, 500], extra_devices=[FLEXIBLE_LOAD], limit_kw=8_000, events=(create_step(500),), **NOISE
    )
    district = InProcessDistrict(
        scenario, MarketParameters(checkpoint_block_count=5), on_block=lambda *pair: blocks.append(pair)
    )
    district.run_until(50)
    genesis = district.district.genesis
    state = market.create_state(genesis)
    for block, expected in blocks:
        market.execute_block(
            state,
            market.BlockInput(
                block.height, 0, block.time_ms + 1, False, EntryTable.from_entries(list(block.entries)[::2])
            ),
        )
        transition = market.execute_block(market.filter_entries(state, block).state, block)
        assert transition.state_root == expected.state_root
        state = transition.state
        if transition.is_checkpoint:
            state = market.restore_state(genesis, market.encode_state(state), transition.state_root)
    assert market.encode_state(state) == market.encode_state(district.state)
    assert len(district.bills) == 3
