"""The kernel that expands a peer's deltas agrees with a plain decoder on every input."""

import random
import struct
from itertools import islice

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridquorum.network.deltas import PAGE_SIZE, DeltaCompressor, DeltaDecompressor, Segment
from gridquorum.protocol.errors import DecodeError

SUFFIX = b"suffix!!"
HEADER = struct.Struct(">IHBB")
PAGE_COUNT = 12


def read_bytes(stream, size):
    if len(data := bytes(islice(stream, size))) < size:
        raise EOFError
    return data


def read_changes(stream, start, size):
    """Yield the position and the XOR of each byte that the tree for `size` bytes from `start` names."""
    (value,) = read_bytes(stream, 1)
    if size == 1:
        yield start, value
    for bit in range(8) if size > 1 else ():
        if value >> bit & 1:
            yield from read_changes(stream, start + bit * size // 8, size // 8)


def expand_delta(history, data):
    """Return the content. Raises EOFError for an invalid delta."""
    stream, content = iter(data), b""
    content_size, page_count, literal_start, literal_end = HEADER.unpack(read_bytes(stream, HEADER.size))
    old_count = len(history) // PAGE_SIZE
    if content_size > 1 << 18 or not 0 <= page_count - old_count <= -(-content_size // PAGE_SIZE) + 512:
        raise EOFError
    history += bytes(PAGE_SIZE * (page_count - old_count))
    while first_byte := bytes(islice(stream, 1)):
        page, last_index = divmod(int.from_bytes(first_byte + read_bytes(stream, 3), "little"), 1 << 18)
        if page == 0:
            content += read_bytes(stream, last_index + 1)
            continue
        positions = range(PAGE_SIZE * page, PAGE_SIZE * page + last_index + 1)
        if positions.stop > len(history):
            raise EOFError
        for position in positions[literal_start:literal_end]:
            (history[position],) = read_bytes(stream, 1)
        for start in positions[::512]:
            for position, change in read_changes(stream, start, 512):
                if position in positions:
                    history[position] ^= change
        content += history[positions.start : positions.stop]
    if len(content) != content_size:
        raise EOFError
    return content


def create_tree(generator, depth):
    value = generator.getrandbits(8) & generator.choice((0, 0x11, 0x81, 0xFF))
    children = (create_tree(generator, depth - 1) for _ in range(value.bit_count() if depth else 0))
    return bytes([value]) + b"".join(children)


def create_delta(generator):
    """Unlike a compressor's, its segments may overlap, and have zero masks, or changes beyond their ends."""
    sizes = [
        generator.choice((1, 8, 512, generator.randrange(1, 700))) for _ in range(generator.randrange(4))
    ]
    literal_range = slice(generator.randrange(20), generator.randrange(256))
    data = HEADER.pack(sum(sizes), PAGE_COUNT, literal_range.start, literal_range.stop)
    for size in sizes:
        page = generator.randrange(PAGE_COUNT - 2)
        data += (page << 18 | size - 1).to_bytes(4, "little")
        data += generator.randbytes(len(range(size)[literal_range]) if page else size)
        data += b"".join(create_tree(generator, 3) for _ in range(0, size if page else 0, 512))
    return data


def damage_delta(generator, data):
    position = generator.randrange(generator.choice((HEADER.size + 4, len(data))))
    start, item, end = data[:position], generator.randbytes(1), data[position + 1 :]
    return generator.choice((start, data + item, start + end, start + item + end))


@given(st.integers(0, 2**64))
def test_kernel_agrees_with_the_plain_decoder(seed):
    generator = random.Random(seed)
    for _ in range(20):
        decompressor, history = DeltaDecompressor(), bytearray(PAGE_SIZE)
        for data in (create_delta(generator) for _ in range(3)):
            assert decompressor.decompress(data, SUFFIX) == expand_delta(history, data) + SUFFIX
        data = damage_delta(generator, create_delta(generator))
        try:
            expected = expand_delta(history, data)
        except EOFError:
            with pytest.raises(DecodeError):
                decompressor.decompress(data, SUFFIX)
        else:
            assert decompressor.decompress(data, SUFFIX) == expected + SUFFIX


@given(st.integers(0, 2**64))
def test_plain_decoder_expands_segments_that_grow_shrink_and_repeat_an_owner(seed):
    generator, segments, history = random.Random(seed), [], bytearray(PAGE_SIZE)
    compressor = DeltaCompressor(lambda _: segments, range(generator.randrange(9), generator.randrange(99)))
    number = None
    for _ in range(6):
        sizes = [generator.choice((0, 1, 256, 513, generator.randrange(900))) for _ in range(3)] + [4]
        segments[:] = [Segment(generator.choice((None, b"a", b"b")), generator.randbytes(n)) for n in sizes]
        content = b"".join(segment.data for segment in segments)
        number, _, data = compressor.compress(content, number)
        assert expand_delta(history, data) == content
