"""Another solve follows a provisional plan."""

import pytest

from gridquorum.market.core.schedule import MAX_PROVISIONAL_INTERVAL_COUNT
from gridquorum.market.exchange import certificate
from gridquorum.market.solve.attendance import MAX_BLOCK_GAP_MS
from gridquorum.market.solve.site_tracker import RETURN_TIMEOUT_MS
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import BoundsChange, SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from tests.known_bugs import mark_known_bug
from tests.market.district import District
from tests.market.records import replace_nested

SITE = 0


def run_until_certified(district, create_entries):
    """Return when each solve has opened, in ms after the end of the solve before it."""
    delays_ms = []
    while not district.state.schedule.plan.is_certified:
        end_ms = district.time_ms
        district.open_solve()
        delays_ms.append(district.time_ms - end_ms)
        assert district.run_solve(create_entries).failure is None
    return delays_ms


def open_warm_solve():
    district = District()
    district.run_solve()
    district.demand_w[1] += 300_000
    district.open_solve()
    return district


def test_search_that_ran_out_of_time_is_resumed_at_once():
    district = open_warm_solve()
    for _ in range(4):
        district.commit(elapsed_ms=8000, closes_round=False)
    district.run_solve()
    assert run_until_certified(district, district.create_bids) == [pytest.approx(0, abs=100)]
    assert not district.state.is_repeat_due


def run_without_site(district):
    return district.run_solve(lambda: district.create_bids(excluded=[SITE]))


@pytest.mark.parametrize("absence_ms", [0, RETURN_TIMEOUT_MS - 1000])
def test_repeat_opens_at_once_and_awaits_a_held_site(absence_ms):
    district = open_warm_solve()
    district.commit(district.create_bids())
    run_without_site(district)
    end_ms = district.time_ms
    assert district.state.schedule.plan.deniers == (SITE,)

    def create_entries():
        return district.create_bids(excluded=[SITE] * (district.time_ms < end_ms + absence_ms))

    assert run_until_certified(district, create_entries) == [pytest.approx(0, abs=100)]
    assert district.time_ms - end_ms < MarketParameters().solve_timeout_ms


def test_provisional_prices_are_not_certified_while_their_denier_is_silent():
    district = open_warm_solve()
    run_without_site(district)
    end_ms = district.time_ms + MAX_PROVISIONAL_INTERVAL_COUNT * INTERVAL_MS
    while district.time_ms < end_ms:
        assert district.state.schedule.plan.deniers == (SITE,)
        assert run_without_site(district).failure is None
    assert district.state.schedule.plan.is_certified
    assert district.state.solve_count == 3 + MAX_PROVISIONAL_INTERVAL_COUNT + 1, "only one solve is a repeat"


def test_denier_that_bids_again_has_not_been_silent_for_two_hours():
    district = open_warm_solve()
    run_without_site(district)
    end_ms = district.time_ms + (MAX_PROVISIONAL_INTERVAL_COUNT + 2) * INTERVAL_MS
    while district.time_ms < end_ms - 6 * INTERVAL_MS:
        run_without_site(district)
    district.demand_w[1] += 100_000
    district.open_solve()
    district.commit(district.create_bids())
    while district.time_ms < end_ms:
        assert run_without_site(district).failure is None
        assert district.state.schedule.plan.deniers == (SITE,)


@pytest.mark.parametrize(("has_bid", "is_certified"), [(False, True), (True, False)])
def test_silent_denier_no_longer_counts_at_the_prices_that_its_row_suited(has_bid, is_certified):
    """A discarded bid has shown that the row no longer suits its site."""
    district = District()
    district.run_solve()
    for change_w in (300_000, 100_000, -400_000):
        district.demand_w[1] += change_w
        district.request_solve(1)
        district.open_solve()
        if has_bid and change_w == 300_000:
            district.commit(district.create_bids())
        run_without_site(district)
        assert district.state.schedule.plan.is_certified == (is_certified and change_w < 0)


@pytest.mark.parametrize(("limit_w", "is_certified"), [(1000, True), (30_000, False)])
def test_tiny_denier_cannot_keep_plans_provisional_by_silence(limit_w, is_certified):
    """It is named as if it had set the pace of an overdue solve."""
    district, site = District(), 5
    district.lower_w[site, 0], district.upper_w[site, 0] = -limit_w, limit_w
    district.commit([district.sign(BoundsChange(site, 1, (Bounds(limit_w, limit_w), Bounds(0, 0))), site)])
    district.run_solve()
    district.state = replace_nested(district.state, "schedule.plan.deniers", (site,))
    district.request_solve(1)
    district.run_solve(lambda: district.create_bids(excluded=[site]))
    assert district.state.schedule.plan.is_certified == is_certified


@mark_known_bug("journal/bugs/bug-silent-site-keeps-plans-provisional.md")
def test_narrow_site_that_was_awaited_in_vain_keeps_no_plan_provisional():
    """It has a 24th of the bounds."""
    district = District(24)
    district.run_solve()
    district.demand_w[1:] += 100_000
    for _ in range(3):
        district.open_solve()
        run_without_site(district)
    assert district.state.schedule.plan.is_certified


def test_wide_site_still_counts_after_a_solve_that_did_not_need_it():
    district = District()
    district.run_solve()
    for change_w, is_certified in ((0, True), (0, True), (300_000, False)):
        district.demand_w[1] += change_w
        district.request_solve(1)
        run_without_site(district)
        assert district.state.schedule.plan.is_certified == is_certified


def test_site_that_leaves_every_solve_causes_only_one_repeat():
    district = open_warm_solve()
    for is_repeat_due in (True, False):
        district.open_solve()
        district.commit(district.create_bids())
        district.run_solve(lambda: district.create_bids(excluded=[SITE]))
        assert not district.state.schedule.plan.is_certified
        assert district.state.is_repeat_due == is_repeat_due
        district.demand_w[1] -= 300_000


def test_search_that_makes_no_progress_is_repeated_once(monkeypatch):
    district, repeat_count = open_warm_solve(), 0
    monkeypatch.setattr(certificate, "are_imbalances_small", lambda *_: False)

    def create_slow_bids():
        district.time_ms += 1000
        return district.create_bids()

    assert district.run_solve(create_slow_bids).failure is None
    while district.state.is_repeat_due:
        repeat_count += 1
        assert district.run_solve(create_slow_bids).failure is None
    assert repeat_count == 1 and not district.state.schedule.plan.is_certified


def test_solve_continues_the_search_of_the_repeat_that_gives_way_to_it():
    district = open_warm_solve()
    for _ in range(4):
        district.commit(elapsed_ms=8000, closes_round=False)
    district.run_solve()
    plan_prices, gap_percent = district.state.schedule.plan.prices, district.state.repeat.gap_percent
    district.open_solve()
    while (repeat := district.state.solve).search.prices is None or repeat.search.gap_percent >= min(
        gap_percent, 1000
    ):
        district.commit(district.create_bids())
    district.commit([district.sign(SolveRequest(1, district.height), 1)], closes_round=False)
    solve = district.state.solve
    assert repeat.task.is_repeat and solve.number == repeat.number + 1
    assert (solve.exchange.requests.prices == repeat.exchange.requests.prices).all()
    assert (solve.exchange.requests.reference_w == repeat.bids.answers.power_w).all()
    assert (solve.first_prices == plan_prices).all(), "silent sites are tested against the plan's prices"


def test_wait_that_a_halt_of_the_ledger_has_ended_is_not_in_vain():
    district = open_warm_solve()
    run_without_site(district)
    district.open_solve()
    assert district.state.solve.task.awaited_sites == (SITE,)
    district.commit(elapsed_ms=MAX_BLOCK_GAP_MS + 1000, closes_round=False)
    assert run_without_site(district).failure is None
    assert district.state.missing_sites[SITE].next_wait_ms <= district.time_ms
