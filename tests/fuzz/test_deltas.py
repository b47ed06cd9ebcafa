"""The kernel that expands a peer's deltas agrees with a plain decoder on every input."""

import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridquorum.network.deltas import DeltaDecompressor
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import DecodeError

SUFFIX = b"suffix!!"


def iterate_bits(data):
    return (byte >> shift & 1 for byte in data for shift in range(7, -1, -1))


def expand_delta(history, slots, sizes, group_bits, byte_bits, values):
    """Return the content, or None for an invalid delta."""
    group_counts = [-(-size // 8) for size in sizes]
    flags = list(iterate_bits(group_bits))[: sum(group_counts)]
    if len(slots) != len(sizes) or len(group_bits) != -(-sum(group_counts) // 8):
        return None
    if sum(flags) != len(byte_bits) or sum(iterate_bits(byte_bits)) != len(values):
        return None
    flags, masks, values, segments = iter(flags), iterate_bits(byte_bits), iter(values), []
    for slot, size, group_count in zip(slots, sizes, group_counts, strict=True):
        changes = []
        for _ in range(group_count):
            changes += [next(values) if next(masks) else 0 for _ in range(8)] if next(flags) else [0] * 8
        previous = history.get(slot, b"").ljust(size, b"\0")
        segments.append(bytes(previous[index] ^ changes[index] for index in range(size)))
    history.update((slot, segment) for slot, segment in zip(slots, segments, strict=True) if slot is not None)
    return b"".join(segments)


def create_delta(generator, is_damaged):
    """Unlike a compressor's, it may repeat a slot, and have zeros as values, or bits in the padding."""
    sizes = [generator.choice((0, 1, 8, generator.randrange(100))) for _ in range(generator.randrange(6))]
    slots = [generator.choice((None, 0, 1, 2, 2**31 - 1)) for _ in sizes]
    group_count = sum(-(-size // 8) for size in sizes)
    group_bits = generator.randbytes(-(-group_count // 8))
    byte_bits = generator.randbytes(sum(list(iterate_bits(group_bits))[:group_count]))
    fields = [slots, sizes, group_bits, byte_bits, generator.randbytes(sum(iterate_bits(byte_bits)))]
    if is_damaged:
        field = fields[index := generator.randrange(len(fields))]
        item = type(field)([generator.randrange(256)])
        position = generator.randrange(len(field) + 1)
        start, end = field[:position], field[position + 1 :]
        fields[index] = generator.choice((start, field + item, start + end, start + item + end))
    return fields


@given(st.integers(0, 2**64))
def test_kernel_agrees_with_the_plain_decoder(seed):
    generator = random.Random(seed)
    for _ in range(20):
        decompressor, history = DeltaDecompressor(), {}
        for is_damaged in (False, False, False, True):
            fields = create_delta(generator, is_damaged)
            if (expected := expand_delta(history, *fields)) is None:
                assert is_damaged
                with pytest.raises(DecodeError):
                    decompressor.decompress(encode(fields), SUFFIX)
            else:
                assert decompressor.decompress(encode(fields), SUFFIX) == expected + SUFFIX
