"""The credit rule, the retry of an infeasible solve, and the penalties."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.ranges import DRAW, compute_bid_ranges, record_deliveries, suspend_credit
from gridquorum.market.settlement.settlement import book_plan
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import FailureCause, Reason
from gridquorum.protocol.payloads import BoundsChange, Fallback
from gridquorum.protocol.units import HORIZON, PRICE_SCALE, VECTOR_SHAPE
from tests.market.district import FIRST_INTERVAL, LIMIT_W, District
from tests.market.records import replace_nested

SITE = 1
# 100 kW, a quarter more, and 1% of the connection.
METERED_W, PLAUSIBLE_W = 100_000, 135_000
DEPOSIT_MICROS = 2_000_000_000


def give_history(district, deposit_micros=DEPOSIT_MICROS):
    """SITE has drawn METERED_W for a day. The others have no history."""
    clearing, power_w = district.state.settlement.clearing, np.full((len(district.sites), 2), METERED_W)
    credit, is_measured = district.state.credit.ranges, np.arange(len(district.sites)) == SITE
    for _ in range(HORIZON):
        credit = record_deliveries(
            district.state.roster.topology, credit, power_w, power_w, is_measured[:, None]
        )
    deposits_micros = np.where(is_measured, deposit_micros, clearing.deposits_micros)
    clearing = replace(clearing, deposits_micros=deposits_micros)
    district.state = replace_nested(district.state, "credit.ranges", credit).replace_clearing(clearing)


def bid_once(district, power_w, has_notice):
    district.open_solve()
    bid = replace(district.create_bid(SITE, power_w).payload, has_notice=has_notice)
    return district.commit([*district.create_bids(excluded=[SITE]), district.sign(bid, SITE)])


@pytest.mark.parametrize(
    ("deposit_micros", "power_w", "has_notice", "expected_reasons"),
    [
        (DEPOSIT_MICROS, PLAUSIBLE_W, False, []),
        (DEPOSIT_MICROS, PLAUSIBLE_W + 1, False, [Reason.MISSING_NOTICE]),
        (DEPOSIT_MICROS, -10_001, False, [Reason.MISSING_NOTICE]),
        (DEPOSIT_MICROS, LIMIT_W, True, []),
        # 144 pays the adder on 100 kW in each of two markets for 24 hours.
        (144_000_000, PLAUSIBLE_W + 100_000, True, []),
        (144_000_000, PLAUSIBLE_W + 100_001, True, [Reason.BEYOND_LIMIT]),
    ],
)
def test_bid_beyond_the_history_needs_a_covered_notice(deposit_micros, power_w, has_notice, expected_reasons):
    district = District()
    give_history(district, deposit_micros)
    outcome = bid_once(district, power_w, has_notice)
    assert [rejection.reason for rejection in outcome.rejections] == expected_reasons
    assert [flag.rule for flag in outcome.flags] == [reason.name.lower() for reason in expected_reasons]


def test_new_plant_without_credit_keeps_its_supply_but_not_its_draw():
    state = District().state
    topology, credit = state.roster.topology, state.credit.ranges
    credit = replace(credit, available_micros=np.full_like(credit.available_micros, -1))
    planned_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
    ranges = compute_bid_ranges(topology, credit, [2], topology.connections_w, planned_w, 0)
    assert ranges.allowed_w[1:3, 0].tolist() == [[LIMIT_W, 10_000], [10_000, 10_000]]


@pytest.mark.parametrize(
    ("draw_w", "collateral_micros", "expected_supply_w"),
    [(400_000, DEPOSIT_MICROS, LIMIT_W), (400_000, 144_000_000, 110_000), (1000, DEPOSIT_MICROS, 10_000)],
    ids=["standby plant that has never run", "little collateral", "shell"],
)
def test_losses_limit_the_supply_only_of_a_site_without_equipment(
    draw_w, collateral_micros, expected_supply_w
):
    state = District().state
    topology, credit = state.roster.topology, state.credit.ranges
    power_w, ones = np.full((topology.site_count, 2), draw_w), np.ones(topology.site_count, np.int64)
    for _ in range(HORIZON):
        credit = record_deliveries(topology, credit, power_w, power_w, ones[:, None] > 0)
    credit = replace(credit, collateral_micros=collateral_micros * ones, available_micros=-ones)
    planned_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
    ranges = compute_bid_ranges(topology, credit, (), topology.connections_w, planned_w, 0)
    assert ranges.allowed_w[SITE, 0].tolist() == [expected_supply_w, draw_w * 5 // 4 + 10_000]


@pytest.mark.parametrize(("shown_supply_w", "expected_draw_w"), [(0, 510_000), (150_000, 660_000)])
def test_losses_do_not_keep_a_site_from_replacing_the_supply_that_its_meter_has_shown(
    shown_supply_w, expected_draw_w
):
    state = District().state
    topology, credit = state.roster.topology, state.credit.ranges
    ones = np.ones((topology.site_count, 2), np.int64)
    for power_w in [400_000, -shown_supply_w] * HORIZON:
        credit = record_deliveries(topology, credit, power_w * ones, power_w * ones, ones > 0)
    credit = replace(credit, available_micros=-ones[:, 0])
    planned_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
    ranges = compute_bid_ranges(topology, credit, (), topology.connections_w, planned_w, 0)
    assert ranges.allowed_w[SITE, 0, DRAW] == expected_draw_w


def trade_rows(state, trades):
    """Book a plan for each of `trades`, which has SITE's row and the price of every interval."""
    settlement, credit, topology = state.settlement, state.credit, state.roster.topology
    for number, (row_w, price) in enumerate(trades, 1):
        power_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
        power_w[SITE, 0], power_w[2, 0] = row_w, -row_w
        prices = np.full(VECTOR_SHAPE, round(price * PRICE_SCALE))
        plan = Plan(number, FIRST_INTERVAL, prices, 0 * prices, power_w, np.ones(len(power_w), np.int64))
        settlement, credit = book_plan(topology, settlement, credit, plan, FIRST_INTERVAL)
    return credit.ranges


@pytest.mark.parametrize(
    ("trades", "expected_losses", "expected_buyback_losses"),
    [
        ([(-100_000, 0.25), (0, 0.75)], 1200, 1200),
        ([(100_000, 0.75), (0, 0.25)], 1200, 0),
        ([(-100_000, 0.25), (50_000, 0.75), (0, 0.25)], 1800, 1200),
        # The round trip at 0.75 loses nothing, so it cannot excuse the loss of the purchase.
        ([(0, 0.25), (-100_000, 0.75), (100_000, 0.75), (0, 0.25)], 1200, 0),
    ],
    ids=["supply", "draw", "both", "lossless buy-back"],
)
def test_losses_have_a_direction(trades, expected_losses, expected_buyback_losses):
    credit = trade_rows(District().state, trades)
    assert credit.losses_micros[SITE] == expected_losses * MICROS_PER_CURRENCY
    assert credit.buyback_losses_micros[SITE] == expected_buyback_losses * MICROS_PER_CURRENCY


@pytest.mark.parametrize("seed", range(8))
def test_losses_on_purchases_always_limit_the_draw(seed):
    random, state = np.random.default_rng(seed), District().state
    trades = [(10_000 * int(random.integers(-9, 10)), random.integers(1, 8) / 8) for _ in range(6)]
    credit = trade_rows(state, trades)
    purchases = trade_rows(state, [(max(row_w, 0), price) for row_w, price in trades])
    sales = trade_rows(state, [(min(row_w, 0), price) for row_w, price in trades])
    assert 0 <= credit.buyback_losses_micros[SITE] <= credit.losses_micros[SITE]
    assert purchases.buyback_losses_micros[SITE] == 0
    assert credit.buyback_losses_micros[SITE] <= sales.losses_micros[SITE] or not credit.losses_micros[SITE]


def test_new_district_needs_no_notice():
    assert bid_once(District(), LIMIT_W, False).rejections == ()


def test_rejected_value_changes_no_price_and_costs_a_fee():
    districts = [District() for _ in range(3)]
    for district in districts:
        give_history(district)
    first, second = bid_once(districts[0], 500_000, False), bid_once(districts[1], -LIMIT_W, False)
    districts[2].open_solve()
    assert first.prices == second.prices == districts[2].commit(districts[2].create_bids([SITE])).prices
    assert districts[0].state.settlement.penalties.due_micros == {SITE: DEPOSIT_MICROS // 256}


def test_violator_gets_no_cover_in_later_solves():
    district = District()
    give_history(district)
    bid_once(district, LIMIT_W, False)
    district.run_solve(lambda: district.create_bids(excluded=[SITE]))
    district.open_solve()
    assert district.get_request(SITE).limits.allowed == (Bounds(PLAUSIBLE_W, 10_000),) * 2


def compute_ranges(deliveries_w):
    """Every site has supplied 400 kW for a day, and then delivers `deliveries_w` of that row."""
    state = District().state
    topology, credit = state.roster.topology, state.credit.ranges
    is_measured, ones = np.ones((topology.site_count, 2), bool), np.ones((topology.site_count, 2), np.int64)
    for delivered_w in [400_000] * HORIZON + deliveries_w:
        credit = record_deliveries(topology, credit, -400_000 * ones, -delivered_w * ones, is_measured)
    planned_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
    return compute_bid_ranges(topology, credit, (), topology.connections_w, planned_w, 0)


@pytest.mark.parametrize(
    ("deliveries_w", "expected_allowed_w", "expected_held_w"),
    [
        ([199_000] * 2, LIMIT_W, LIMIT_W),
        ([200_000] * 8, LIMIT_W, LIMIT_W),
        # The metered range stays, but a silent site is held near its last delivery.
        ([199_000] * 3, 510_000, 258_750),
        ([0, *[400_000] * 5, 0, 0], 510_000, 10_000),
        ([0, *[400_000] * 8, 0, 0], LIMIT_W, LIMIT_W),
        ([0] * 3 + [400_000] * 8, LIMIT_W, LIMIT_W),
        ([0] * 23, 510_000, 10_000),
        # What the meter has shown may be bid after any idle time.
        ([0] * 24, 510_000, 10_000),
        ([0] * 200, 510_000, 10_000),
    ],
)
def test_site_that_keeps_missing_its_rows_loses_its_excess(deliveries_w, expected_allowed_w, expected_held_w):
    ranges = compute_ranges(deliveries_w)
    assert ranges.allowed_w[SITE, 0].tolist() == [expected_allowed_w, LIMIT_W]
    assert ranges.held_w[SITE, 0].tolist() == [expected_held_w, LIMIT_W]
    assert ranges.allowed_w[0, 0].tolist() == [LIMIT_W, LIMIT_W], "the grid connection is exempt"


def create_tight_district():
    """After one honest solve. Each site can supply 150 kW, so the others cannot balance LIMIT_W."""
    district = District()
    district.lower_w = district.lower_w.clip(-150_000)
    assert district.run_solve().failure is None
    return district


def run_with_firm_bid(district, power_w):
    return district.run_solve(lambda: [*district.create_bids([SITE]), district.create_bid(SITE, power_w)])


def test_infeasible_solve_is_retried_at_the_metered_range():
    district = create_tight_district()
    last_row_w = district.get_schedule_w()[SITE]
    district.open_solve()
    deadline_ms = district.state.solve.task.budget.deadline_ms
    end = run_with_firm_bid(district, LIMIT_W)
    assert (end.failure.cause, end.failure.sites[0], end.is_retried) == (FailureCause.INFEASIBLE, SITE, True)
    assert district.state.solve.task.budget.deadline_ms == deadline_ms
    plausible_w = last_row_w[0].max() * 5 // 4 + 10_000
    assert district.get_request(SITE).limits.allowed[0] == Bounds(plausible_w, LIMIT_W)
    assert district.get_request(2).limits.allowed[0].max_supply_w == LIMIT_W, "standby plant stays available"
    assert district.state.settlement.penalties.due_micros == {}

    # Now the same bid is a violation, which suspends the site's credit, so the next solve needs no retry.
    assert run_with_firm_bid(district, LIMIT_W).failure is None
    assert np.array_equal(district.get_schedule_w()[SITE], np.roll(last_row_w, -1, axis=1))
    assert bid_once(district, LIMIT_W, True).flags[0].rule == "beyond_limit"
    assert run_with_firm_bid(district, LIMIT_W).failure is None


def create_radial_district():
    """Site 2 supplies at most 330 kW, and SITE draws 300 kW of it."""
    district = District()
    district.lower_w[:] = district.upper_w[:] = 0
    district.lower_w[2, 0] = -330_000
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 300_000
    assert district.run_solve().failure is None
    return district


def sign_with_notices(district):
    bids = (entry.payload for entry in district.create_bids())
    return [district.sign(replace(bid, has_notice=True), bid.site) for bid in bids]


def test_supply_beyond_the_metered_range_is_refused():
    district = create_radial_district()
    assert run_with_firm_bid(district, [[0] * 95 + [-100_000], [0] * 96]).is_retried


def test_retry_holds_a_suspended_site_within_its_metered_range():
    district = create_radial_district()
    district.open_solve()
    credit = suspend_credit(district.state.credit.ranges, [SITE], district.get_interval())
    district.state = replace_nested(district.state, "credit.ranges", credit)
    assert run_with_firm_bid(district, [[360_000], [0]]).is_retried
    assert run_with_firm_bid(district, [[360_000], [0]]).failure is None
    assert district.get_rows()[SITE].is_held


def test_violator_does_not_make_a_retry_restore_withdrawn_supply():
    district = create_radial_district()
    district.lower_w[2] = 0
    district.request_solve(2)
    end = district.run_solve(lambda: [*district.create_bids([3]), district.create_bid(3, LIMIT_W + 1)])
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_real_shortage_is_not_retried_and_names_the_site_that_moved():
    district = create_radial_district()
    district.lower_w[2] = 0
    district.request_solve(2)
    for _ in range(12):
        end = district.run_solve()
        assert (end.failure.sites, end.is_retried, district.outcome.flags) == ((2,), False, ())


@pytest.mark.parametrize(
    ("site", "intervals", "power_w"),
    [(2, slice(-1, None), 0), (SITE, slice(-4, None), 370_000)],
    ids=["supply that was never sold", "a peak in demand"],
)
def test_shortage_that_enters_the_horizon_is_not_retried(site, intervals, power_w):
    district = create_radial_district()
    district.lower_w[site, 0, intervals] = district.upper_w[site, 0, intervals] = power_w
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_contained_seller_does_not_gain_from_the_price_that_it_raises():
    district = District()
    district.demand_w[SITE] -= 600_000
    district.run_solve()
    clean_plan = district.state.schedule.plan
    district.demand_w[2:] += 100_000
    district.run_solve(lambda: [*district.create_bids([SITE]), district.create_bid(SITE, LIMIT_W + 1)])
    district.commit()
    plan = district.state.schedule.plan
    # Only the new last interval is traded, and its clean price is that of a day earlier.
    rise_per_kwh = (plan.prices[:, -1] - clean_plan.prices[:, 0]) / 2**24
    gain_micros = -plan.power_w[SITE, :, -1] @ rise_per_kwh * 250
    assert gain_micros > 1_000_000
    expected_micros = gain_micros + 3 * (DEPOSIT_MICROS // 256)
    assert district.state.settlement.penalties.due_micros == {SITE: pytest.approx(expected_micros, abs=1000)}


def test_quarantined_site_pays_a_fee_for_each_published_solve():
    district = District()
    district.open_solve()
    district.commit([*district.create_bids(), district.create_bid(SITE, 0)])
    assert district.run_solve().failure is None
    district.commit()
    # One for the equivocation, and one for the solve.
    assert district.state.settlement.penalties.due_micros == {SITE: 2 * (DEPOSIT_MICROS // 256)}


def test_fallback_that_a_bounds_change_overtakes_is_no_violation():
    district = District()
    fallback = Fallback(SITE, 1, FIRST_INTERVAL, encode_vector32(np.full(VECTOR_SHAPE, 5000, np.int32)))
    change = BoundsChange(SITE, 1, (Bounds(1000, 0), Bounds(1000, 0)))
    assert district.commit([district.sign(change, SITE), district.sign(fallback, SITE)]).flags == ()
    district.run_solve(lambda: district.create_bids([SITE]))
    assert (district.get_schedule_w()[SITE] == 1000).all()
