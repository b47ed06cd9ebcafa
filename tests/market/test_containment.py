"""The limits from the meter history, the retry of an infeasible solve, and the penalties."""

import numpy as np
import pytest
from msgspec import structs
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.credit import conduct
from gridquorum.market.credit.history import record_interval
from gridquorum.market.credit.trading_limits import compute_limits
from gridquorum.market.solve.lifecycle import _open_solve
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import FailureCause, Reason
from gridquorum.protocol.payloads import BoundsChange, Fallback
from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE
from tests.market.district import FIRST_INTERVAL, LIMIT_W, District

SITE = 1
# 100 kW, a quarter more, and 1% of the connection.
METERED_W, PLAUSIBLE_W = 100_000, 135_000
DEPOSIT_MICROS = 2_000_000_000


def give_history(district, deposit_micros=DEPOSIT_MICROS):
    """SITE has drawn METERED_W for a day. The others have no history."""
    accounts, power_w = district.state.accounts, np.full((len(district.sites), 2), METERED_W)
    history, is_measured = accounts.history, np.arange(len(district.sites)) == SITE
    for interval in range(HORIZON):
        history = record_interval(history, interval, power_w, power_w, is_measured)
    funds = replace(accounts.funds, deposits_micros=(deposit_micros,) * len(district.sites))
    district.state = replace(district.state, accounts=replace(accounts, history=history, funds=funds))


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


def test_new_district_needs_no_notice():
    assert bid_once(District(), LIMIT_W, False).rejections == ()


def test_rejected_value_changes_no_price_and_costs_a_fee():
    districts = [District() for _ in range(3)]
    for district in districts:
        give_history(district)
    first, second = bid_once(districts[0], 500_000, False), bid_once(districts[1], -LIMIT_W, False)
    districts[2].open_solve()
    assert first.prices == second.prices == districts[2].commit(districts[2].create_bids([SITE])).prices
    assert dict(first.flags[0].numbers)["max_heat_draw_w"] == PLAUSIBLE_W
    assert districts[0].state.accounts.penalties_micros == {SITE: DEPOSIT_MICROS // 256}


def test_violator_gets_no_cover_in_later_solves():
    district = District()
    give_history(district)
    bid_once(district, LIMIT_W, False)
    district.run_solve(lambda: district.create_bids(excluded=[SITE]))
    district.open_solve()
    assert district.get_request(SITE).limits.allowed == (Bounds(PLAUSIBLE_W, 10_000),) * 2


@pytest.mark.parametrize(
    ("deliveries_w", "is_signed", "expected_allowed_w", "expected_held_w"),
    [
        ([199_000] * 3, True, 258_750, 258_750),
        ([199_000] * 2, True, LIMIT_W, LIMIT_W),
        ([200_000] * 8, True, LIMIT_W, LIMIT_W),
        ([0, *[400_000] * 5, 0, 0], True, 510_000, 510_000),
        ([0, *[400_000] * 6, 0, 0], True, LIMIT_W, LIMIT_W),
        # A silent site is held near its deliveries, and may bid freely when it returns.
        ([0] * 3, False, LIMIT_W, 10_000),
    ],
)
def test_three_misses_in_eight_cap_the_supply(deliveries_w, is_signed, expected_allowed_w, expected_held_w):
    state = District().state
    topology, history, record = state.roster.topology, state.accounts.history, state.conduct
    is_measured, ones = np.ones(topology.site_count, bool), np.ones((topology.site_count, 2), np.int64)
    for interval, delivered_w in enumerate(deliveries_w):
        history = record_interval(history, interval, -400_000 * ones, -delivered_w * ones, is_measured)
        record = replace(record, signers={interval: is_measured & is_signed})
        record = conduct.record_deliveries(topology, record, history)
    accounts = replace(state.accounts, history=history)

    def get_limits(interval):
        standing_w = np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
        return compute_limits(topology, accounts, record, topology.connections_w, standing_w, interval)

    limits = get_limits(len(deliveries_w))
    assert limits.allowed_w[SITE, 0].tolist() == [expected_allowed_w, LIMIT_W]
    assert limits.held_w[SITE, 0].tolist() == [expected_held_w, LIMIT_W]
    assert limits.allowed_w[0, 0].tolist() == [LIMIT_W, LIMIT_W], "the grid connection is exempt"
    assert get_limits(len(deliveries_w) + 8).allowed_w[SITE, 0].tolist() == [LIMIT_W, LIMIT_W]


def create_tight_district():
    """After one honest solve. Each site can supply 150 kW, so the others cannot balance LIMIT_W."""
    district = District()
    district.lower_w = district.lower_w.clip(-150_000)
    assert district.run_solve().failure is None
    return district


def run_with_firm_bid(district, power_w):
    return district.run_solve(lambda: [*district.create_bids([SITE]), district.create_bid(SITE, power_w)])


def test_infeasible_solve_is_retried_with_the_suspect_limited():
    district = create_tight_district()
    last_row_w = district.get_schedule_w()[SITE]
    district.open_solve()
    deadline_ms = district.state.solve.task.deadline_ms
    end = run_with_firm_bid(district, LIMIT_W)
    assert (end.failure.cause, end.failure.sites[0], end.is_retried) == (FailureCause.INFEASIBLE, SITE, True)
    assert district.state.solve.task.deadline_ms == deadline_ms
    plausible_w = last_row_w[0].max() * 5 // 4 + 10_000
    assert district.get_request(SITE).limits.allowed[0] == Bounds(plausible_w, LIMIT_W)
    assert district.get_request(2).limits.allowed[0] == Bounds(LIMIT_W, LIMIT_W)
    assert district.state.accounts.penalties_micros == {}

    # Now the same bid is a violation, and the next solve needs no retry.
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


def test_suspect_that_sits_at_its_limit_is_held_without_a_penalty():
    district = create_radial_district()
    district.request_solve(SITE)
    assert run_with_firm_bid(district, [[LIMIT_W], [0]]).is_retried
    assert run_with_firm_bid(district, [[385_000], [0]]).is_retried
    assert run_with_firm_bid(district, [[385_000], [0]]).failure is None
    assert (district.get_schedule_w()[SITE, 0] == 300_000).all()
    assert district.state.accounts.penalties_micros == {}


@pytest.mark.parametrize(
    ("draw_w", "has_violator", "expected_suspects"),
    [(370_000, True, (SITE,)), (370_000, False, None), (345_000, True, None)],
)
def test_announced_higher_draw_inside_the_range_is_held_only_beside_a_violator(
    draw_w, has_violator, expected_suspects
):
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = draw_w
    district.request_solve(SITE)

    def create_bids():
        return [*district.create_bids([3]), district.create_bid(3, (LIMIT_W + 1) * has_violator)]

    end = district.run_solve(create_bids)
    assert SITE in end.failure.sites
    assert (district.state.solve and district.state.solve.task.suspects) == expected_suspects
    if expected_suspects:
        assert district.run_solve(create_bids).failure is None
        assert (district.get_schedule_w()[SITE, 0] == 300_000).all()
        assert SITE not in district.state.accounts.penalties_micros


def test_unproven_suspect_does_not_make_a_retry_hold_a_higher_draw():
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 370_000
    district.request_solve(SITE)
    district.open_solve()
    task = structs.replace(district.state.solve.task, suspects=(3,))
    block = market.BlockInput(district.height, district.term, district.time_ms, False, ())
    district.state = _open_solve(district.state, block, task)
    district.commit(closes_round=False)
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_violator_does_not_make_a_retry_restore_withdrawn_supply():
    district = create_radial_district()
    district.lower_w[2] = 0
    district.request_solve(2)
    end = district.run_solve(lambda: [*district.create_bids([3]), district.create_bid(3, LIMIT_W + 1)])
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_row_under_a_suspects_limit_does_not_make_it_a_defaulter():
    district = create_radial_district()
    is_suspect = np.zeros_like(district.state.conduct.miss_bits, bool)
    is_suspect[SITE, 1] = True
    record = conduct.record_suspects(district.state.conduct, is_suspect, district.get_interval())
    district.state = replace(district.state, conduct=record)
    assert district.run_solve().failure is None
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 370_000
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_site_that_leaves_after_a_harmful_bid_is_held():
    district = create_radial_district()
    district.open_solve()
    district.commit([*district.create_bids([2]), district.create_bid(2, 0)])
    assert district.run_solve(lambda: district.create_bids([2])).is_retried
    assert district.state.solve.task.suspects == (2,)
    assert district.run_solve(lambda: district.create_bids([2])).failure is None


def test_retry_does_not_restore_withdrawn_supply():
    district = create_radial_district()
    district.lower_w[2, 0] = district.upper_w[2, 0] = 50_000
    district.request_solve(2)
    assert district.run_solve().is_retried
    district.lower_w[2, 0] = district.upper_w[2, 0] = 10_000
    assert district.run_solve().is_retried
    assert not district.state.solve.register.held_w[2].any()
    end = district.run_solve()
    assert (end.failure.sites, end.is_retried, district.state.schedule.plan.solve) == ((2,), False, 1)


def test_real_shortage_is_not_retried_and_names_the_site_that_moved():
    district = create_radial_district()
    district.lower_w[2] = 0
    district.request_solve(2)
    # One request covers the whole outage.
    for _ in range(12):
        end = district.run_solve()
        assert (end.failure.sites, end.is_retried, district.outcome.flags) == ((2,), False, ())


@pytest.mark.parametrize(
    ("site", "intervals", "power_w"),
    [(2, slice(None), 0), (2, slice(-4, None), -100_000), (SITE, slice(None), 345_000)],
    ids=["no supply", "less supply a day ahead", "more draw"],
)
def test_defaulter_is_held_in_each_solve_until_it_asks_for_one(site, intervals, power_w):
    district = create_radial_district()
    row_w = district.get_schedule_w()[site]
    district.lower_w[site, 0, intervals] = district.upper_w[site, 0, intervals] = power_w
    for shift in (1, 2):
        assert district.run_solve().is_retried
        assert district.run_solve().failure is None
        assert district.get_rows()[site].is_held
        assert np.array_equal(district.get_schedule_w()[site], np.roll(row_w, -shift, axis=1))
    assert district.state.accounts.penalties_micros == {}
    district.request_solve(site)
    end = district.run_solve()
    assert (end.failure.sites[0], end.is_retried) == (site, False)


@pytest.mark.parametrize(
    ("site", "intervals", "power_w"),
    [(2, slice(-1, None), 0), (SITE, slice(-4, None), 370_000)],
    ids=["supply that was never sold", "a peak in demand"],
)
def test_shortage_that_enters_the_horizon_needs_no_request(site, intervals, power_w):
    district = create_radial_district()
    district.lower_w[site, 0, intervals] = district.upper_w[site, 0, intervals] = power_w
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


@pytest.mark.parametrize("is_silent", [True, False])
def test_request_counts_until_the_site_has_signed_a_row_with_its_new_inputs(is_silent):
    """The request comes during a solve, whose inputs are frozen, or before one that holds the site."""
    district = create_radial_district()
    if not is_silent:
        district.open_solve()
    district.request_solve(2)
    assert district.run_solve(lambda: district.create_bids([2] if is_silent else [])).failure is None
    district.lower_w[2] = 0
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


def test_contained_seller_does_not_gain_from_the_price_that_it_raises():
    district = District()
    district.demand_w[SITE] -= 600_000
    district.run_solve()
    clean_plan = district.state.schedule.plan
    district.demand_w[2:] += 100_000
    district.run_solve(lambda: [*district.create_bids([SITE]), district.create_bid(SITE, LIMIT_W + 1)])
    plan = district.state.schedule.plan
    # Only the new last interval is traded, and its clean price is that of a day earlier.
    rise_per_kwh = (plan.prices[:, -1] - clean_plan.prices[:, 0]) / 2**24
    gain_micros = -plan.power_w[SITE, :, -1] @ rise_per_kwh * 250
    assert gain_micros > 1_000_000
    expected_micros = gain_micros + 3 * (DEPOSIT_MICROS // 256)
    assert district.state.accounts.penalties_micros == {SITE: pytest.approx(expected_micros, abs=1000)}


def test_quarantined_site_pays_a_fee_for_each_published_solve():
    district = District()
    district.open_solve()
    district.commit([*district.create_bids(), district.create_bid(SITE, 0)])
    assert district.run_solve().failure is None
    # One for the equivocation, and one for the solve.
    assert district.state.accounts.penalties_micros == {SITE: 2 * (DEPOSIT_MICROS // 256)}


def test_fallback_that_a_bounds_change_overtakes_is_no_violation():
    district = District()
    fallback = Fallback(SITE, 1, FIRST_INTERVAL, encode_vector32(np.full(VECTOR_SHAPE, 5000, np.int32)))
    change = BoundsChange(SITE, 1, (Bounds(1000, 0), Bounds(1000, 0)))
    assert district.commit([district.sign(change, SITE), district.sign(fallback, SITE)]).flags == ()
    district.run_solve(lambda: district.create_bids([SITE]))
    assert (district.get_schedule_w()[SITE] == 1000).all()
