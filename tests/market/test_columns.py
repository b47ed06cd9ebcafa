"""The columnar forms of admission, readings and snapshots, against plain loops and plain encodings."""

import random
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market import state as state_rules
from gridquorum.market.metering.meter_table import Meter, create_rows
from gridquorum.market.metering.readings import judge_readings, predict_change
from gridquorum.market.settlement.positions import create_empty_position
from gridquorum.market.solve.admission import EVIDENCE_ROUND_COUNT
from gridquorum.protocol.encoding import ZERO_DIGEST, decode, encode
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.outcome import Outcome, Reason, Rejection
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from tests.market.district import District
from tests.market.records import replace_nested


def list_expected_reasons(bids, open_round, heard_rounds, seen_bids):
    reasons, newest_indexes = {}, {}
    for index, bid in enumerate(bids):
        if not 0 < bid.round <= open_round:
            reasons[index] = Reason.WRONG_ROUND
        elif bid in seen_bids:
            reasons[index] = Reason.DUPLICATE
        elif bid.round <= heard_rounds[bid.site]:
            reasons[index] = Reason.SUPERSEDED
        else:
            if bid.site in newest_indexes:
                reasons[newest_indexes[bid.site]] = Reason.SUPERSEDED
            newest_indexes[bid.site], heard_rounds[bid.site] = index, bid.round
        seen_bids.add(bid)
    return reasons


@pytest.mark.parametrize("seed", range(20))
def test_late_and_repeated_bids_in_any_order_are_rejected_as_one_by_one(seed):
    generator, district = random.Random(seed), District(min_round_count=10)
    district.open_solve()
    pool, heard_rounds, seen_bids = [], [0] * len(district.sites), set()
    for open_round in range(1, EVIDENCE_ROUND_COUNT + 2):
        pool += district.create_bids()
        bid = generator.choice(pool).payload
        entries = [district.sign(replace(bid, round=generator.choice([0, 2**59])), bid.site)]
        entries += generator.choices(pool, k=generator.randrange(12))
        generator.shuffle(entries)
        bids = [entry.payload for entry in entries]
        expected = list_expected_reasons(bids, open_round, heard_rounds, seen_bids)
        assert {item.entry_index: item.reason for item in district.commit(entries).rejections} == expected
        assert district.state.solve.tracker.heard_rounds.tolist() == heard_rounds


def test_one_kept_bid_does_not_keep_a_padded_block_in_memory():
    district = District(min_round_count=10)
    district.open_solve()
    first, *others = district.create_bids()
    district.commit([first] * 500)
    district.commit(others * 100)
    bids = district.state.solve.bids
    for entries in (bids.entries, bids.rounds[1].entries):
        assert sum(map(len, entries.tables)) == len(district.sites)
        assert [entries.get_entry(site) for site in district.sites] == [first, *others]


def test_quick_prediction_of_a_change_agrees_with_the_judgement():
    generator, predictions, time_ms = random.Random(1), Counter(), 100 * INTERVAL_MS
    for _ in range(100):
        table, digest = create_rows((Meter(MeterCard("m", bytes(32), (10**6, 0))),)), ZERO_DIGEST
        entries = []
        for sequence in range(2, 10):
            reading_ms = time_ms - generator.choice([0, 0, 0, 1, INTERVAL_MS, 3 * INTERVAL_MS])
            reading = Reading(sequence - generator.choice([0, 0, 0, 1, 2]), reading_ms, (0,) * 4, digest)
            entries.append(parse_entry(bytes(96) + encode(reading)))
            digest = entries[-1].digest
            for entry in (entries[-1], generator.choice(entries)):
                row, columns = table[0].copy(), EntryTable.from_entries([entry]).read_readings()
                judge_readings(table, np.zeros(1, np.int64), columns, time_ms, 1)
                predictions[prediction := predict_change(row, entry)] += 1
                assert prediction in (None, (table[0] != row).any())
    assert min(predictions[True], predictions[False]) > 100


def test_snapshot_shares_the_large_arrays_and_has_the_plain_encoding():
    district = District(50)
    district.run_solve()
    district.commit()
    positions = district.state.settlement.positions | {0: create_empty_position(4096, (1, 1))}
    state = replace_nested(replace(district.state, root=ZERO_DIGEST), "settlement.positions", positions)
    expected = msgspec.msgpack.encode(state, enc_hook=state_rules._encode_custom_value)
    assert market.encode_state(state) == expected
    parts = [np.frombuffer(part, np.uint8) for part in state_rules.list_snapshot_parts(state)]
    assert any(np.shares_memory(part, state.schedule.plan.power_w) for part in parts)


@pytest.mark.parametrize(("is_alternating", "max_size"), [(False, 40), (True, 1000)])
def test_flood_of_replayed_bids_hardly_enlarges_the_header(is_alternating, max_size):
    district = District()
    district.open_solve()
    first, *others = district.create_bids()
    stale = district.sign(replace(first.payload, round=9), 0)
    flood = [first, stale] * 1500 if is_alternating else [first] * 1500 + [stale] * 1500
    equivocation = district.create_bid(1, 5)
    entries = [first, *others, *flood, others[0], equivocation]
    outcome = decode(encode(district.commit(entries)), Outcome)
    reasons = [Reason.DUPLICATE if entry is first else Reason.WRONG_ROUND for entry in flood]
    expected = [*((None, reason) for reason in reasons), (1, Reason.DUPLICATE), (1, Reason.EQUIVOCATION)]
    assert outcome.rejections[0] == Rejection(1, 1, Reason.CONTAINED)
    assert outcome.rejections[1:] == tuple(Rejection(index, *item) for index, item in enumerate(expected, 6))
    listed = [(item.entry_index, item.site, item.reason) for item in outcome.listed_rejections]
    assert (size := len(encode((listed, outcome.packed_rejections)))) < max_size
    # A bid has no `next_sequence`, `first_height` or `min_time_ms`, and each None takes one byte.
    assert len(encode((outcome.listed_rejections, outcome.packed_rejections))) == size + 3 * len(listed)
