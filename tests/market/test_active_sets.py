"""Rounds that ask only some of the sites."""

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.solve import active_set
from gridquorum.market.solve.search import BALANCING_ACTIVE_ROUND_COUNT
from gridquorum.market.solve.site_tracker import (
    FULL_ROUND_LENGTH,
    MAX_ACTIVE_ROUND_COUNT,
    MAX_LATE_ROUND_COUNT,
    MAX_STALE_ROUND_COUNT,
)
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.entries import SIGNATURE_OFFSET, parse_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from tests.market.district import District
from tests.market.test_solve import compute_max_price_error
from tests.oracle.feeders import run_district

SITE_COUNT = 48
ALL_SITES = frozenset(range(SITE_COUNT))
MAX_PRICE_ERROR = 0.005


def create_district(**parameters):
    """Return a district whose demand has changed since its first solve. Six sites are the most flexible."""
    district = District(SITE_COUNT, **{"active_set_min_site_count": SITE_COUNT // 5} | parameters)
    district.demand_w[6:] /= 20
    district.slope_w[6:] /= 20
    district.run_solve()
    district.demand_w[:, 0, :8] += 10_000
    district.open_solve()
    return district


def get_asked_sites(district):
    return frozenset(market.get_asked_sites(district.state))


def run_rounds(district, create_entries):
    """Run the open solve to its publication, and return each round's asked sites."""
    asked_sets = []

    def record_round():
        asked_sets.append(get_asked_sites(district))
        open_round = market.get_open_round(district.state)
        assert open_round.awaited_sites <= asked_sets[-1 - len(open_round.repeated_rounds)]
        return create_entries()

    assert district.run_solve(record_round).failure is None
    return asked_sets


def count_max_active_rounds(asked_sets):
    full_rounds = [index for index, sites in enumerate(asked_sets) if sites == ALL_SITES]
    return np.diff([*full_rounds, len(asked_sets)]).max() - 1


def find_standing_site(district):
    return max(ALL_SITES - get_asked_sites(district))


def test_most_rounds_ask_few_sites_and_each_row_is_its_sites_last_answer():
    district, last_bids = create_district(), {}

    def create_entries():
        entries = district.create_bids()
        last_bids.update({entry.payload.site: entry.payload for entry in entries})
        return entries

    asked_sets = run_rounds(district, create_entries)

    assert asked_sets[0] == ALL_SITES
    assert np.median([len(sites) for sites in asked_sets]) <= SITE_COUNT / 5
    expected = [(last_bids[site].round, last_bids[site].power_w) for site in district.sites]
    assert [(row.round, row.power_w) for row in district.get_rows()] == expected
    assert np.abs(district.get_schedule_w().sum(0)).max() <= district.genesis.parameters.balance_tolerance_w
    assert compute_max_price_error(district) < MAX_PRICE_ERROR


@pytest.mark.parametrize(
    "parameters", [{"min_round_count": 12}, {"active_set_min_site_count": SITE_COUNT + 1}]
)
def test_forced_rounds_and_small_districts_ask_all_sites(parameters):
    district = create_district(**parameters)
    assert set(run_rounds(district, district.create_bids)) == {ALL_SITES}


def test_header_commits_to_the_requests_of_the_asked_sites_only():
    district = create_district()
    solve = district.commit(district.create_bids()).open_solve
    requests = {site: market.get_request(district.state, site) for site in district.sites}
    asked_sites = [site for site, request in requests.items() if request is not None]
    assert set(asked_sites) == get_asked_sites(district) != ALL_SITES
    assert [requests[site].path.index for site in asked_sites] == list(range(len(asked_sites)))
    assert all(requests[site].proves(solve.requests_root) for site in asked_sites)


def test_bid_for_a_round_that_did_not_ask_its_site_is_rejected_then_and_later():
    district = create_district()
    solve = district.commit(district.create_bids()).open_solve
    site = find_standing_site(district)
    entry = district.sign(Bid(site, solve.solve, solve.round, encode_power_vector(np.zeros((2, 96)))), site)
    was_asked = False
    while not was_asked:
        was_asked = site in get_asked_sites(district)
        assert not market.is_pending(district.state, entry)
        outcome = district.commit([entry, *district.create_bids()])
        assert [(item.site, item.reason) for item in outcome.rejections] == [(site, Reason.WRONG_ROUND)]
        assert outcome.flags == ()


def test_omitted_site_stays_asked_and_the_others_miss_no_round():
    district, omitted_site = create_district(grace_ms=4000), SITE_COUNT - 2

    def create_entries():
        round_number = district.outcome.open_solve.round
        missed_counts = market.get_missed_round_counts(district.state)
        assert missed_counts == ({omitted_site: round_number - 1} if round_number > 1 else {})
        for site in get_asked_sites(district) - {omitted_site}:
            assert district.get_request(site).last_settled_round == round_number - 1
            assert site in market.get_open_round(district.state).awaited_sites
        return district.create_bids(excluded=[omitted_site])

    asked_sets = run_rounds(district, create_entries)

    assert all(omitted_site in sites for sites in asked_sets)
    # The grace period outlasts the limit.
    assert count_max_active_rounds(asked_sets) == MAX_ACTIVE_ROUND_COUNT
    assert [row.site for row in district.get_rows() if row.round == 0] == [omitted_site]


@pytest.mark.parametrize("missed_round_count", [1, MAX_STALE_ROUND_COUNT, 1000])
def test_publication_awaits_a_site_that_misses_the_renewal_of_its_answer(monkeypatch, missed_round_count):
    site, renewal_round = SITE_COUNT - 2, MAX_ACTIVE_ROUND_COUNT + 2
    district = District(SITE_COUNT, active_set_min_site_count=0, min_round_count=renewal_round)
    # All bids are 0, so each solve is ready to publish at `min_round_count`.
    district.lower_w[:] = district.upper_w[:] = 0
    district.run_solve()
    monkeypatch.setattr(active_set, "_select_sites", lambda *_: np.arange(SITE_COUNT // 2))
    district.open_solve()
    while district.state.solve.round < renewal_round:
        district.commit(district.create_bids(), elapsed_ms=200)
    monkeypatch.undo()
    assert not district.state.solve.is_in_grace
    assert district.state.solve.bids.answered_rounds[site] == 1

    def create_entries():
        is_missed = district.state.solve.round < renewal_round + missed_round_count
        return district.create_bids(excluded=[site] * is_missed)

    last_round = renewal_round - 1 + len(run_rounds(district, create_entries))
    assert last_round == renewal_round + min(missed_round_count, MAX_STALE_ROUND_COUNT)
    assert district.get_rows()[site].round == (
        1 if missed_round_count > MAX_STALE_ROUND_COUNT else last_round
    )


def test_active_rounds_do_not_shorten_the_time_for_a_late_bid():
    district, late_site = create_district(), SITE_COUNT - 2
    late_bid = district.create_bid(late_site)
    lengths = []
    while sum(lengths) <= (MAX_LATE_ROUND_COUNT - 1) * FULL_ROUND_LENGTH:
        lengths.append(FULL_ROUND_LENGTH if get_asked_sites(district) == ALL_SITES else 1)
        district.commit(district.create_bids(excluded=[late_site]))
    assert len(lengths) > 1.5 * MAX_LATE_ROUND_COUNT
    assert market.is_pending(district.state, late_bid)
    assert district.commit([late_bid, *district.create_bids(excluded=[late_site])]).rejections == ()


def test_overdue_solve_closes_with_few_full_rounds():
    district = create_district()
    district.demand_w[6:] *= 3
    while not district.state.solve.is_past_search_deadline:
        district.commit(elapsed_ms=5000, closes_round=False)

    asked_sets = run_rounds(district, district.create_bids)

    assert len(asked_sets) > 4
    assert asked_sets.count(ALL_SITES) <= 1 + len(asked_sets) // BALANCING_ACTIVE_ROUND_COUNT


def test_forged_standing_answer_is_not_published(monkeypatch):
    district, forger = create_district(), SITE_COUNT - 2
    monkeypatch.setattr(active_set, "_select_sites", lambda *_: np.arange(SITE_COUNT // 2))
    forged_rounds = []

    def create_entries():
        entries = district.create_bids(excluded=[forger])
        if forger in get_asked_sites(district):
            data = bytearray(district.create_bid(forger).data)
            data[SIGNATURE_OFFSET] ^= 1
            entries.append(parse_entry(bytes(data)))
            forged_rounds.append(district.outcome.open_solve.round)
        return entries

    while not district.state.solve.bids.is_contained[forger]:
        district.commit(create_entries())
    assert forged_rounds == [district.outcome.open_solve.round - 1]
    run_rounds(district, create_entries)
    assert district.get_rows()[forger].round == 0


def test_answer_is_checked_against_those_before_the_active_rounds():
    district = create_district()
    first_answers_w = [district.compute_answer(site) for site in district.sites]
    district.commit(district.create_bids())
    site = find_standing_site(district)
    while site not in get_asked_sites(district):
        district.commit(district.create_bids())
    # The prices have hardly moved, so no convex cost explains this jump.
    outcome = district.commit([district.create_bid(site, first_answers_w[site] + [[20_000], [0]])])
    assert [(item.site, item.reason) for item in outcome.rejections] == [(site, Reason.NON_CONVEX)]


def test_group_that_fills_the_set_and_then_withholds_its_bids_cannot_shape_the_prices():
    district, group = create_district(), frozenset(range(6))

    def create_entries():
        return district.create_bids(excluded=() if get_asked_sites(district) == ALL_SITES else group)

    asked_sets = run_rounds(district, create_entries)

    assert len(group & asked_sets[1]) >= len(asked_sets[1]) / 2
    assert count_max_active_rounds(asked_sets) <= MAX_ACTIVE_ROUND_COUNT
    assert compute_max_price_error(district) < MAX_PRICE_ERROR


@pytest.mark.parametrize("slope_factor", [1e-4, 1, 20])
def test_prices_are_right_whoever_wins_the_selection(monkeypatch, slope_factor):
    """Stands for any lie that raises a group's scores. The group is rigid, ordinary or very flexible."""
    district, group = create_district(), np.arange(SITE_COUNT - 5, SITE_COUNT)
    district.slope_w[group] *= slope_factor
    monkeypatch.setattr(active_set, "_select_sites", lambda *_: group)

    asked_sets = run_rounds(district, district.create_bids)

    assert set(asked_sets) == {ALL_SITES, frozenset(group.tolist())}
    assert count_max_active_rounds(asked_sets) <= MAX_ACTIVE_ROUND_COUNT
    assert compute_max_price_error(district) < MAX_PRICE_ERROR


@pytest.mark.parametrize(("peak_share", "fault"), [(0, "late"), (0.85, "none")])
def test_solves_with_active_rounds_match_the_central_solver(peak_share, fault):
    verdicts = run_district("100:summer:2", "rd", peak_share, fault, active_set_min_site_count=0)
    assert all(verdict.is_published for verdict in verdicts)
    assert {name for verdict in verdicts for name in verdict.list_violations()} <= {"price error"}
