"""Which entries are rejected, and which rejections count against their signer."""

import numpy as np
import pytest
from msgspec import structs

from gridquorum import market
from gridquorum.market.solve.admission import EVIDENCE_ROUND_COUNT
from gridquorum.protocol.encoding import decode_vector32, encode_vector32
from gridquorum.protocol.entries import Entry, parse_entry, sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import BoundsChange, Fallback, Rejoin, VoteEvidence
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.protocol.votes import Statement, VoteKind
from tests.market.district import FIRST_INTERVAL, LIMIT_W, ROUND_MS, District, create_key


@pytest.fixture
def district():
    district = District()
    district.open_solve()
    return district


def get_reasons(outcome):
    return [rejection.reason for rejection in outcome.rejections]


def get_flags(outcome):
    return [(flag.site, flag.rule) for flag in outcome.flags]


def break_signature(entry):
    return parse_entry(entry.data[:32] + bytes(64) + entry.data[96:])


def test_invalid_entries_that_anyone_can_send_change_nothing_and_flag_nobody(district):
    first_bid = district.create_bid(0)
    district.commit([first_bid, *district.create_bids(excluded=[0])])
    parent, bids = district.state, district.create_bids()
    expected = district.commit(bids)
    district.state = parent
    poison = structs.replace(bids[0].payload, power_w=encode_vector32(np.full(VECTOR_SHAPE, LIMIT_W)))
    cases = [
        (break_signature(district.sign(poison, 0)), Reason.BAD_SIGNATURE),
        (district.sign(poison, 1), Reason.WRONG_KEY),
        (district.sign(structs.replace(poison, site=2**31 - 1), 0), Reason.WRONG_KEY),
        (district.sign(structs.replace(poison, solve=2), 0), Reason.WRONG_SOLVE),
        (district.sign(structs.replace(poison, round=0), 0), Reason.WRONG_ROUND),
        (district.sign(structs.replace(poison, round=2**60 - 1), 0), Reason.WRONG_ROUND),
        (first_bid, Reason.DUPLICATE),
    ]
    outcome = district.commit([*(entry for entry, _ in cases), *bids, bids[3]], forged_indexes=[0])
    assert get_reasons(outcome) == [*(reason for _, reason in cases), Reason.DUPLICATE]
    assert (outcome.prices, outcome.open_solve, outcome.flags) == (expected.prices, expected.open_solve, ())


def test_second_bid_for_a_round_whose_evidence_is_gone_is_not_accepted(district):
    bids, second_bid = district.create_bids(), district.create_bid(2, 1)
    district.commit(bids)
    for _ in range(EVIDENCE_ROUND_COUNT + 1):
        district.commit(district.create_bids(excluded=[2]))
    assert get_reasons(district.commit([second_bid])) == [Reason.SUPERSEDED]


def test_bid_from_long_ago_is_a_replay(district):
    first_bids = district.create_bids()
    district.commit(first_bids)
    for _ in range(13):
        district.commit(district.create_bids(excluded=[5]))
    assert get_reasons(district.commit(first_bids[:1])) == [Reason.REPLAY]


@pytest.mark.parametrize("order", [1, -1])
def test_newest_of_two_bids_in_a_block_counts(district, order):
    late_bid = district.create_bid(0)
    district.commit(district.create_bids(excluded=[0]))
    parent, bids = district.state, district.create_bids()
    expected = district.commit(bids)
    district.state = parent
    outcome = district.commit([late_bid, *bids][::order])
    assert get_reasons(outcome) == [Reason.SUPERSEDED]
    assert (outcome.prices, outcome.open_solve) == (expected.prices, expected.open_solve)


def test_bids_count_only_in_a_block_that_closes_a_round(district):
    bids = district.create_bids()
    outcome = district.commit(bids, closes_round=False)
    assert (get_reasons(outcome), outcome.open_solve.round) == ([Reason.WRONG_ROUND] * 6, 1)
    outcome = district.commit(bids)
    assert (get_reasons(outcome), outcome.open_solve.round) == ([], 2)


@pytest.mark.parametrize("power_w", [LIMIT_W + 1, -LIMIT_W - 1, -(2**31)])
def test_third_out_of_bounds_bid_contains_the_site(district, power_w):
    for _ in range(3):
        assert 2 in market.get_open_round(district.state).awaited_sites
        bid = district.create_bid(2, power_w)
        outcome = district.commit([*district.create_bids(excluded=[2]), bid, bid])
        assert get_reasons(outcome) == [Reason.OUT_OF_BOUNDS, Reason.DUPLICATE]
        assert get_flags(outcome) == [(2, "out_of_bounds")]
    assert 2 not in market.get_open_round(district.state).awaited_sites
    assert get_reasons(district.commit(district.create_bids())) == [Reason.CONTAINED]
    assert district.run_solve().failure is None
    assert (district.get_rows()[2].round, district.get_schedule_w()[2].any()) == (0, False)


def test_oscillating_site_is_contained_as_non_convex(district):
    flags = []

    def create_bids():
        flags.extend(get_flags(district.outcome))
        power_w = LIMIT_W // 2 * (-1) ** district.outcome.open_solve.round
        return [*district.create_bids(excluded=[2]), district.create_bid(2, power_w)]

    assert district.run_solve(create_bids).failure is None
    assert flags == [(2, "non_convex")] * 3
    assert district.get_rows()[2].round == 0


@pytest.mark.parametrize("is_same_block", [True, False])
def test_two_vectors_for_one_round_contain_the_site(district, is_same_block):
    bids, second_bid = district.create_bids(), district.create_bid(2, 1)
    if not is_same_block:
        district.commit(bids)
        bids = district.create_bids(excluded=[2])
    outcome = district.commit([*bids, second_bid])
    assert get_reasons(outcome)[-1] == Reason.EQUIVOCATION
    assert get_flags(outcome)[0] == (2, "equivocation")
    assert district.run_solve().failure is None
    assert district.get_rows()[2].round == 0


def test_violation_with_an_invalid_signature_contains_the_site_at_once(district):
    bid = break_signature(district.create_bid(2, LIMIT_W + 1))
    outcome = district.commit([*district.create_bids(excluded=[2]), bid])
    assert (get_reasons(outcome), get_flags(outcome)) == ([Reason.BAD_SIGNATURE], [(2, "bad_signature")])
    assert get_reasons(district.commit(district.create_bids())) == [Reason.CONTAINED]


@pytest.mark.parametrize("round_count", [0, 1, 2])
@pytest.mark.parametrize("is_late", [False, True])
def test_bid_with_an_invalid_signature_is_rejected_by_its_own_block(district, round_count, is_late):
    for _ in range(round_count):
        district.commit(district.create_bids(excluded=[1]))
    forgery = break_signature(district.create_bid(2))
    if is_late:
        district.commit(district.create_bids(excluded=[1, 2]))
    outcome = district.commit([*district.create_bids(excluded=[2]), forgery])
    assert (get_reasons(outcome), get_flags(outcome)) == ([Reason.BAD_SIGNATURE], [(2, "bad_signature")])
    assert district.run_solve().failure is None
    assert (district.get_rows()[2].round, district.get_schedule_w()[2].any()) == (0, False)
    assert np.abs(district.get_schedule_w().sum(0)).max() <= 10_000


def test_each_forger_of_a_block_is_contained(district):
    forgeries = [break_signature(district.create_bid(site)) for site in (1, 2)]
    outcome = district.commit([*district.create_bids(excluded=[1, 2]), *forgeries])
    assert get_flags(outcome) == [(1, "bad_signature"), (2, "bad_signature")]
    assert get_reasons(district.commit(district.create_bids())) == [Reason.CONTAINED] * 2


def test_bid_is_pending_until_it_or_a_newer_one_is_committed(district):
    first_bid = district.create_bid(0)
    assert market.is_pending(district.state, first_bid)
    assert not market.is_pending(district.state, district.sign(first_bid.payload, 1))
    district.commit(district.create_bids(excluded=[0]))
    assert market.is_pending(district.state, first_bid)
    invalid_bid = district.create_bid(0, LIMIT_W + 1)
    district.commit([invalid_bid])
    assert not market.is_pending(district.state, first_bid)
    assert not market.is_pending(district.state, invalid_bid)
    assert district.get_request(0).last_heard_round == 2


def test_narrowed_bounds_apply_from_the_next_solve_and_clip_the_held_row(district):
    bounds = Bounds(1000, 2000)
    change = district.sign(BoundsChange(2, 1, (bounds, bounds)), 2)
    assert market.is_pending(district.state, change)
    assert get_reasons(district.commit([change, *district.create_bids()])) == []
    assert not market.is_pending(district.state, change)
    district.run_solve()
    assert np.abs(district.get_schedule_w()[2]).max() > 2000
    district.open_solve()
    bids = [*district.create_bids(excluded=[2]), district.create_bid(2, 1001)]
    assert get_reasons(district.commit(bids)) == [Reason.OUT_OF_BOUNDS]
    district.run_solve(lambda: district.create_bids(excluded=[2]))
    power_w = decode_vector32(district.get_rows()[2].power_w)
    assert (power_w.min(), power_w.max()) == (-2000, 1000)


def test_declarations_beyond_the_limits_count_once():
    district = District()
    wide = Bounds(LIMIT_W + 1, 0)
    fallback = Fallback(5, 7, FIRST_INTERVAL, encode_vector32(np.ones(VECTOR_SHAPE, np.int32)))
    entries = [district.sign(BoundsChange(1, 1, (wide, wide)), 1), district.sign(fallback, 5)]
    outcome = district.commit(entries)
    assert get_flags(outcome) == [(1, "out_of_bounds"), (5, "out_of_bounds")]
    outcome = district.commit(entries)
    assert (get_reasons(outcome), outcome.flags) == ([Reason.OUT_OF_BOUNDS] * 2, ())


def test_rejoin_needs_the_validators_key():
    district = District()
    valid, invalid = (
        sign_entry(Rejoin(validator, bytes(32)), create_key("vote", 1), district.genesis.fingerprint)
        for validator in (1, 2)
    )
    assert [market.is_pending(district.state, entry) for entry in (valid, invalid)] == [True, False]
    assert get_reasons(district.commit([valid, invalid])) == [Reason.WRONG_KEY]
    assert not market.is_pending(district.state, valid)


def test_vote_evidence_is_verified_and_flagged_once():
    district = District()
    first, second, forged = (
        district.state.roster.committee.sign_vote(
            Statement(VoteKind.NOTARIZE, 0, 9, bytes([byte]) * 32), 1, create_key("vote", key_index)
        )
        for byte, key_index in ((1, 1), (2, 1), (2, 3))
    )
    pairs = [(first, first), (first, forged), (first, second), (second, first)]
    entries = [district.sign(VoteEvidence(*pair), 0) for pair in pairs]
    assert [market.is_pending(district.state, entry) for entry in entries] == [False, False, True, True]
    outcome = district.commit(entries)
    assert get_reasons(outcome) == [Reason.INVALID_EVIDENCE, Reason.INVALID_EVIDENCE, Reason.REPLAY]
    assert [(flag.validator, flag.rule) for flag in outcome.flags] == [(1, "vote_equivocation")]


def test_padding_a_block_with_forgeries_adds_no_signature_checks(district, monkeypatch):
    forgeries = []
    for _ in range(3):
        district.commit(district.create_bids(excluded=[2]))
        forgeries += [break_signature(district.create_bid(2, power_w)) for power_w in range(20)]
    entries = EntryTable.from_entries([*district.create_bids(excluded=[2]), *forgeries])
    checked_digests, is_signature_valid = [], Entry.is_signature_valid

    def check_entry(entry, fingerprint):
        checked_digests.append(entry.digest)
        return is_signature_valid(entry, fingerprint)

    def check_table(table, indexes, fingerprint):
        return np.array([check_entry(table[index], fingerprint) for index in indexes.tolist()], np.bool_)

    monkeypatch.setattr(Entry, "is_signature_valid", check_entry)
    time_ms = district.time_ms + ROUND_MS
    block = market.BlockInput(district.height + 1, 0, time_ms, True, entries, frozenset(), check_table)
    outcome = market.execute_block(district.state, block).outcome
    assert (get_flags(outcome), len(outcome.rejections)) == ([(2, "bad_signature")], len(forgeries))
    assert len(checked_digests) == len(district.sites)


def test_forger_keeps_its_last_signed_vector_in_an_overdue_solve(district):
    district.commit(district.create_bids())
    while not district.state.solve.is_past_search_deadline:
        district.commit(elapsed_ms=5000, closes_round=False)
    signed_bid = district.create_bid(2)
    district.commit([*district.create_bids(excluded=[2]), signed_bid])
    outcome = district.commit([*district.create_bids(excluded=[2]), break_signature(district.create_bid(2))])
    assert get_flags(outcome) == [(2, "bad_signature")]
    assert district.run_solve().failure is None
    row = district.get_rows()[2]
    assert (row.round, row.power_w) == (signed_bid.payload.round, signed_bid.payload.power_w)
