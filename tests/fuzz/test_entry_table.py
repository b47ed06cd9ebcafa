"""The scanner agrees with msgspec on every entry, however it is encoded or garbled."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import astuple

from gridquorum.protocol.encoding import decode_power_vector, encode, encode_power_vector
from gridquorum.protocol.entries import PAYLOAD_OFFSET, parse_entry, sign_entry
from gridquorum.protocol.entry_scanner import scan_entries
from gridquorum.protocol.entry_table import EntryTable, check_signatures
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import (
    Bid,
    Payload,
    Reading,
    SampledReading,
    SolveRequest,
    get_offsets_wh,
    get_power_bounds_w,
)
from gridquorum.protocol.units import VECTOR_SHAPE
from tests.fuzz.strategies import build_values, create_settings, mutate, mutate_bytes

DISTRICT, KEY = bytes(32), SigningKey(bytes(32))
WIDE_VECTOR = encode_power_vector(np.full(VECTOR_SHAPE, -(1 << 35)))
PAYLOADS = (
    build_values(Bid, power_w=st.just(WIDE_VECTOR))
    | build_values(Bid)
    | build_values(Reading)
    | build_values(SampledReading)
)
ENTRIES = (PAYLOADS | build_values(Payload)).map(lambda payload: sign_entry(payload, KEY, DISTRICT).data)
SAMPLES = [
    sign_entry(payload, KEY, DISTRICT).data
    for payload in (
        Bid(300, 1 << 40, 200, bytes(range(256)) * 3, True, 1 << 44),
        Reading(7, 1 << 41, (0, 255, 1 << 16, (1 << 60) - 1), bytes(range(32))),
        SampledReading(
            7, 8, (1, 2, 3, 4), bytes(32), (-1, -33, -(1 << 20), 1 - (1 << 60)), (-129, 5, -(1 << 40), 300)
        ),
        SolveRequest(1, 2),
    )
]


def check_table(entry_bytes):
    try:
        entries = list(map(parse_entry, entry_bytes))
    except DecodeError:
        with pytest.raises(DecodeError):
            EntryTable.parse(encode(entry_bytes))
        return
    parts = entry_bytes[:1], entry_bytes[1:]
    table = EntryTable.concatenate([EntryTable.parse(encode(part)) for part in parts])
    assert list(table) == entries
    bids, readings = table.read_bids(), table.read_readings()
    power_w = np.empty((len(bids.indexes), 2, 96), np.int64)
    table.copy_vectors(bids.indexes, power_w, np.arange(len(power_w)))
    for row, index in enumerate(bids.indexes):
        numbers = bids.sites[row], bids.solves[row], bids.rounds[row]
        assert entries[index].payload == Bid(
            *numbers,
            entries[index].payload.power_w,
            bids.has_notice[row],
            bids.views[row],
            bids.is_relaxed[row],
        )
        assert np.array_equal(power_w[row], decode_power_vector(entries[index].payload.power_w))
    for row, index in enumerate(readings.indexes):
        numbers = readings.sequences[row], readings.times_ms[row], tuple(readings.registers_wh[row])
        fields = *numbers, bytes(readings.previous_digests[row])
        payload, sampled = entries[index].payload, (readings.offsets_wh[row], readings.power_bounds_w[row])
        assert astuple(payload)[:4] == fields
        assert (get_offsets_wh(payload), get_power_bounds_w(payload)) == tuple(map(tuple, sampled))
        assert entries[index].digest == bytes(readings.digests[row])
    for columns in (bids, readings):
        for index, key in zip(columns.indexes, columns.public_keys, strict=True):
            assert bytes(key) == entries[index].public_key
    other_indexes = [i for i, entry in enumerate(entries) if not isinstance(entry.payload, Bid | Reading)]
    assert table.list_other_indexes().tolist() == other_indexes
    expected = [entry.is_signature_valid(DISTRICT) for entry in entries]
    assert check_signatures(table, np.arange(len(table)), DISTRICT).tolist() == expected


@create_settings(100)
@given(st.lists(ENTRIES, max_size=4))
def test_valid_entries(entry_bytes):
    check_table(entry_bytes)


@create_settings(50)
@given(PAYLOADS)
def test_no_bid_or_reading_of_this_release_is_left_to_msgspec(payload):
    """A new field of either payload must be added to the scanner."""
    _, _, unknown_count = scan_entries(
        np.frombuffer(encode([bytes(PAYLOAD_OFFSET) + encode(payload)]), np.uint8)
    )
    assert unknown_count == 0


@create_settings(300)
@given(ENTRIES, st.data())
def test_mutated_payload(entry, data):
    check_table([SAMPLES[0], entry[:PAYLOAD_OFFSET] + data.draw(mutate(entry[PAYLOAD_OFFSET:]))])


@pytest.mark.parametrize("entry", SAMPLES, ids=["bid", "reading", "sampled reading", "other"])
def test_every_truncation_and_every_changed_type_byte(entry):
    for size in range(len(entry)):
        check_table([entry[:size]])
    for offset in (0, 40, 95, *range(PAYLOAD_OFFSET, min(len(entry), 130)), len(entry) - 2, len(entry) - 1):
        for value in (0, 0x7F, 0x80, 0x94, 0x95, 0xC1, 0xC2, 0xC4, 0xC5, 0xCB, 0xCC, 0xCF, 0xD0, 0xD3, 0xFF):
            check_table([entry[:offset] + bytes([value]) + entry[offset + 1 :]])


@pytest.mark.parametrize("entry", SAMPLES[:2], ids=["bid", "reading"])
def test_encodings_of_other_libraries(entry):
    tag, number, *fields = msgspec.msgpack.decode(entry[PAYLOAD_OFFSET:])
    variants = [[tag, msgspec.Raw(prefix + number.to_bytes(8)), *fields] for prefix in (b"\xcf", b"\xd3")]
    # A bid without its last field, which has a default.
    for variant in (*variants, [tag, number, *fields[:3]]):
        parse_entry(changed := entry[:PAYLOAD_OFFSET] + encode(variant))
        check_table([changed])


@create_settings(300)
@given(st.integers(0, 7).flatmap(lambda count: mutate_bytes(encode(SAMPLES * count))))
def test_only_the_shortest_encoding_of_an_array_of_entries_parses(data):
    try:
        table = EntryTable.parse(data)
    except DecodeError:
        return
    assert encode([entry.data for entry in table]) == data


@pytest.mark.parametrize("header", [b"\xdc\0\1\xc4", b"\xdd\0\0\0\1\xc4", b"\x91\xc5\0", b"\x91\xc6\0\0\0"])
def test_longer_encoding_is_refused(header):
    with pytest.raises(DecodeError):
        EntryTable.parse(header + bytes([len(SAMPLES[2])]) + SAMPLES[2])
