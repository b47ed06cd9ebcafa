"""The archive's columnar chunks return every byte, whatever a signer has put into an entry."""

import random

import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gridquorum.protocol.blocks import Batch, Block, FinalizedBlock
from gridquorum.protocol.encoding import ZERO_DIGEST, encode, encode_power_vector
from gridquorum.protocol.merkle import Document, hash_leaf
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.payloads import Bid, Reading, SampledReading, create_reading
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS, VECTOR_SHAPE
from gridquorum.storage import chunks
from gridquorum.storage.archive import ArchiveReader, get_segment_name, write_segment
from gridquorum.storage.envelope import read_file, unwrap_payload
from gridquorum.storage.errors import DamageError
from tests.fuzz.strategies import create_settings
from tests.storage.builders import DISTRICT, make_finalized
from tests.storage.simulated_disk import SimulatedDisk

HEIGHTS = range(1, 65)
NAME = get_segment_name(HEIGHTS)
FIRST_COLUMNAR_HEIGHT = 5
SITE_COUNT = 100
VECTOR_HEADER = b"\xc5\x03\x00"


@pytest.fixture(autouse=True, scope="module")
def short_chunks():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(chunks, "MAX_CHUNK_BLOCK_COUNT", 5)
        yield


def create_blocks(contents, period_ms):
    """`contents` has each block's entries and leaves."""
    blocks = []
    for index, (entries, leaves) in enumerate(contents):
        header = make_finalized(FIRST_COLUMNAR_HEIGHT + index).block.header
        header = replace(header, context=replace(header.context, time_ms=index * period_ms))
        batches = (Batch(2, index, tuple(entries), (0,)),) if entries else ()
        blocks.append(FinalizedBlock(Block(header, batches), (tuple(leaves),) if leaves else (), None))
    return blocks


def seal_blocks(blocks):
    """Return the disk, after reading every block back in descending order."""
    disk = SimulatedDisk(random.Random(0))
    write_segment(disk, NAME, DISTRICT, blocks)
    reader = ArchiveReader(disk, DISTRICT, len(HEIGHTS))
    for finalized in reversed(blocks):
        height = finalized.block.header.context.height
        assert reader.read_batches(height) == finalized.block.batches
        assert reader.read_documents(height) == finalized.documents
    return disk


def read_index(disk):
    content = read_file(disk, NAME)
    index_start = -4 - int.from_bytes(content[-4:], "little")
    return msgspec.msgpack.decode(unwrap_payload(content[index_start:-4], DISTRICT, NAME))


NUMBERS = st.sampled_from([0, 1, 300, 2**32, 2**60 - 1, 2**60, 2**64 - 1, -1])
VECTORS = st.lists(st.sampled_from([0, 5, -(2**31), 2**31 - 1, 0x0003C5, 2**33]), min_size=1, max_size=5).map(
    lambda values: encode_power_vector(np.resize(values, VECTOR_SHAPE))
)
DIGESTS = st.sampled_from([ZERO_DIGEST, VECTOR_HEADER.ljust(32), b"short"])
REGISTERS = st.tuples(*[NUMBERS] * 4)
READINGS = st.builds(Reading, NUMBERS, NUMBERS, REGISTERS, DIGESTS) | st.builds(
    SampledReading, NUMBERS, NUMBERS, REGISTERS, DIGESTS, REGISTERS, REGISTERS
)
# A reading whose sequence number is not in its shortest form, and payloads that end in or after a vector.
ODD_PAYLOADS = [
    b"\x95\x05\xcd\x00\x01" + encode(Reading(1, 2, (3, 4, 5, 6), ZERO_DIGEST))[3:],
    b"\x95\x05",
    *(VECTOR_HEADER * count for count in (1, 256, 257, 600)),
    bytes(800) + VECTOR_HEADER,
]
PAYLOADS = (READINGS | st.builds(Bid, NUMBERS, NUMBERS, NUMBERS, VECTORS)).map(encode) | st.sampled_from(
    ODD_PAYLOADS
)
PREFIXES = st.sampled_from([b"", bytes(96), VECTOR_HEADER * 32, b"k" * 32 + b"s" * 64, b"k" * 96])
ITEMS = st.lists(st.builds(bytes.__add__, PREFIXES, PAYLOADS), max_size=6)


@create_settings(100)
@given(st.lists(st.tuples(ITEMS, ITEMS), max_size=12), st.sampled_from([0, 35 * INTERVAL_MS]))
def test_any_entries_and_leaves_survive_sealing(contents, period_ms):
    seal_blocks(create_blocks(contents, period_ms))


@create_settings(20)
@given(st.lists(st.tuples(ITEMS.filter(len), st.sampled_from([64, 65, 72, 129, 513, 600])), max_size=6))
def test_sealed_blocks_prove_single_entries_and_leaves_like_their_whole_trees(patterns):
    contents = [[(items * count)[:count]] * 2 for items, count in patterns]
    blocks = create_blocks(contents, INTERVAL_MS)
    reader, keys = ArchiveReader(seal_blocks(blocks), DISTRICT, len(HEIGHTS)), {b"k" * 32, b"absent"}
    for height, (items, _) in enumerate(contents, FIRST_COLUMNAR_HEIGHT):
        document, indexes = Document(items), [0, 63, 64, len(items) - 1]
        if len(items) == 64:
            assert reader.prove_leaves(height, 0, indexes) is reader.prove_entries(height, keys) is None
            continue
        inclusions = reader.prove_leaves(height, 0, [*indexes, len(items)])
        assert inclusions == tuple(map(document.get_inclusion, indexes))
        own_indexes = [index for index, item in enumerate(items) if item[:32] in keys]
        assert reader.prove_entries(height, keys) == tuple(map(document.get_inclusion, own_indexes))


@pytest.mark.parametrize("offsets_wh", [(0, 0, 0, 0), (-5_000_000, 0, 70, 0)])
def test_chained_readings_cost_little_beyond_their_signatures(offsets_wh):
    rng, rows = random.Random(1), []
    keys = [rng.randbytes(32) for _ in range(SITE_COUNT)]
    digests, registers_wh = [ZERO_DIGEST] * SITE_COUNT, [rng.getrandbits(32) for _ in keys]
    for minute in range(50):
        registers_wh = [value + rng.randrange(9_000, 9_100) for value in registers_wh]
        entries = [
            key
            + rng.randbytes(64)
            + encode(create_reading(minute, minute * MINUTE_MS, (value, 7, 0, 0), digest, offsets_wh))
            for key, value, digest in zip(keys, registers_wh, digests, strict=True)
        ]
        # A reading that is lost breaks the chain, and one that is resent repeats a link.
        rows.append([*entries[minute % 7 == 0 :], entries[-1]])
        digests = list(map(hash_leaf, entries))
    disk = seal_blocks(create_blocks([(entries, []) for entries in rows], MINUTE_MS))
    assert disk.get_size(NAME) / sum(map(len, rows)) < 82


def test_rolling_plans_cost_little_beyond_their_signatures():
    rng, contents = np.random.default_rng(1), []
    keys = [rng.bytes(32) for _ in range(SITE_COUNT)]
    power_w = rng.integers(-(10**6), 10**6, (SITE_COUNT, *VECTOR_SHAPE))
    for solve in range(50):
        power_w = np.roll(power_w, -1, -1)
        power_w[:, 0, 40] += rng.integers(-999, 999, SITE_COUNT) * (solve % 10 == 0)
        vectors = list(enumerate(map(encode_power_vector, power_w)))
        bids = [keys[site] + rng.bytes(64) + encode(Bid(site, solve, 1, vector)) for site, vector in vectors]
        contents.append((bids, [encode(ScheduleRow(site, solve, 1, vector)) for site, vector in vectors]))
    disk = seal_blocks(create_blocks(contents, INTERVAL_MS))
    assert disk.get_size(NAME) / (50 * SITE_COUNT) < 120


def test_blocks_of_rules_version_1_keep_the_format_of_release_0_1_0():
    blocks = [make_finalized(height) for height in range(1, FIRST_COLUMNAR_HEIGHT)]
    disk = seal_blocks(blocks)
    bodies = []
    for _, _, _, (offset, size, _) in read_index(disk):
        stream = zstandard.decompress(disk.read(NAME, offset, size))
        bodies += msgspec.msgpack.decode(stream, type=list[tuple[Batch, ...]])
    assert bodies == [finalized.block.batches for finalized in blocks]


def test_damaged_bases_make_bodies_unreadable_and_leave_the_headers():
    disk = seal_blocks([make_finalized(height) for height in range(1, 20)])
    offset = read_index(disk)[-1][-1][0]
    disk.write(NAME, offset, bytes([disk.read(NAME, offset, 1)[0] ^ 1]))
    reader = ArchiveReader(disk, DISTRICT, len(HEIGHTS))
    with pytest.raises(DamageError, match=f"damaged at offset {offset}"):
        reader.read_batches(19)
    assert reader.read_header(19).header == make_finalized(19).block.header
    assert reader.read_batches(1) == make_finalized(1).block.batches


def test_damaged_chunk_leaves_the_next_one_readable():
    disk = seal_blocks([make_finalized(height) for height in range(FIRST_COLUMNAR_HEIGHT, 25)])
    first, second = read_index(disk)[:2]
    disk.write(NAME, first[3][0], b"damage")
    reader = ArchiveReader(disk, DISTRICT, len(HEIGHTS))
    with pytest.raises(DamageError):
        reader.read_batches(first[0][0])
    assert [reader.read_batches(height) for height in second[0]] == [
        make_finalized(height).block.batches for height in second[0]
    ]
