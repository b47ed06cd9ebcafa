"""Bulk verification gives libsodium's verdicts, whatever a lane function does with the edge cases."""

import ctypes
import random
from importlib import metadata

import numpy as np
import pytest

from gridquorum.protocol import bulk_verification
from gridquorum.protocol.bulk_verification import LANE_COUNT, NO_LANES, verify_item_list, verify_items
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, PAYLOAD_OFFSET
from gridquorum.validator.hosting import lane_library
from tests.validator.signature_cases import (
    PREFIX,
    SPECIAL_POINTS,
    create_cases,
    create_item,
    verify_with_sodium,
)

LANE_FUNCTION_TYPE = ctypes.CFUNCTYPE(ctypes.c_int32, *[ctypes.c_void_p] * 5)
ACCEPT_ALL, REJECT_ALL = LANE_FUNCTION_TYPE(lambda *_: 0), LANE_FUNCTION_TYPE(lambda *_: 0x44444444)
REFUSE_ONE = ctypes.CFUNCTYPE(ctypes.c_int32, *[ctypes.c_void_p] * 4)(lambda *_: -1)

needs_ifma = pytest.mark.skipif(not lane_library.has_ifma(), reason="the processor lacks AVX-512 IFMA")


def get_address(function):
    return ctypes.cast(function, ctypes.c_void_p).value


@pytest.fixture(scope="module")
def cases():
    kinds, items = create_cases(800, seed=1)
    return kinds, items, [verify_with_sodium(item) for item in items]


@needs_ifma
def test_crypto_mb_agrees_with_libsodium(cases):
    _, items, expected = cases
    assert 0.09 < np.mean(expected) < 0.15
    assert verify_item_list(items, PREFIX, lane_library.load_lane_function()) == expected


@needs_ifma
def test_crypto_mb_itself_accepts_a_message_of_every_size(monkeypatch):
    """If it hashed some size wrongly, a signer could craft a signature that only it accepts."""
    generator = random.Random(2)
    sizes = range(MAX_ENTRY_SIZE - PAYLOAD_OFFSET + 1)
    items = [create_item(generator, "valid", generator.randbytes(size)) for size in sizes]
    # A lane may also depend on the sizes in the other lanes.
    items += generator.sample(items, len(items))
    monkeypatch.setattr(bulk_verification, "get_sodium_address", lambda _: get_address(REFUSE_ONE))
    assert all(verify_item_list(items + items[:1], PREFIX, lane_library.load_lane_function()))


@needs_ifma
def test_lanes_that_fail_early_do_not_end_the_check_of_another():
    generator = random.Random(3)
    valid, forged = create_item(generator, "valid"), create_item(generator, "negated R")
    off_curve, large_s = b"\2" + bytes(31) + valid[32:], valid[:64] + b"\xff" * 32 + valid[96:]
    items = [
        failing if mask >> lane & 1 else other
        for failing in (off_curve, large_s)
        for other in (valid, forged)
        for mask in range(1 << LANE_COUNT)
        for lane in range(LANE_COUNT)
    ]
    results = verify_item_list(items, PREFIX, lane_library.load_lane_function())
    assert results == [item is valid for item in items]


def test_libsodium_decides_what_the_lanes_reject(cases):
    _, items, expected = cases
    for lanes in (NO_LANES, get_address(REJECT_ALL)):
        for count in (*range(2 * LANE_COUNT + 2), 500):
            assert verify_item_list(items[:count], PREFIX, lanes) == expected[:count]


def test_no_acceptance_of_an_edge_case_counts():
    generator = random.Random(4)
    valid = create_item(generator, "valid")
    items = [point + valid[32:] for point in SPECIAL_POINTS]
    items += [valid[:32] + point + valid[64:] for point in SPECIAL_POINTS]
    items += [create_item(generator, "unreduced S") for _ in range(100)]
    ordinary = [create_item(generator, "negated R")] * LANE_COUNT
    results = verify_item_list(ordinary + items, PREFIX, get_address(ACCEPT_ALL))
    assert results == [True] * len(ordinary) + [False] * len(items)


def test_item_beyond_the_data_or_the_size_limit_is_invalid():
    item = create_item(random.Random(5), "valid")
    data, size = np.frombuffer(item + bytes(MAX_ENTRY_SIZE), np.uint8), len(item)
    spans = [(0, size), (-1, size), (len(data) - size + 1, size), (0, size), (0, 95), (0, MAX_ENTRY_SIZE + 1)]
    results = verify_items(data, *np.array(spans).T, PREFIX, get_address(ACCEPT_ALL))
    assert results.tolist() == [True, False, False, True, False, False]


def test_lane_function_that_fails_the_self_test_is_not_used(monkeypatch, caplog):
    monkeypatch.delenv(lane_library.SWITCH_VARIABLE, raising=False)
    monkeypatch.setattr(lane_library, "load_lane_function", lambda: get_address(ACCEPT_ALL))
    assert lane_library.choose_lane_function() == NO_LANES
    assert "self-test" in caplog.text


@needs_ifma
def test_extra_is_used_unless_it_is_switched_off(monkeypatch):
    monkeypatch.delenv(lane_library.SWITCH_VARIABLE, raising=False)
    assert lane_library.choose_lane_function() == lane_library.load_lane_function() != NO_LANES
    monkeypatch.setenv(lane_library.SWITCH_VARIABLE, "0")
    assert lane_library.choose_lane_function() == NO_LANES


def raise_not_found(name):
    raise metadata.PackageNotFoundError(name)


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "cause"),
    [
        (lane_library, "has_ifma", lambda: False, "lacks AVX-512 IFMA"),
        (metadata, "files", raise_not_found, "is not installed"),
        (lane_library, "_LIBRARY_NAMES", {"numpy": ("libmissing.so",)}, "does not load: libmissing.so"),
    ],
)
def test_validator_says_why_it_uses_libsodium_alone(monkeypatch, caplog, owner, name, replacement, cause):
    monkeypatch.delenv(lane_library.SWITCH_VARIABLE, raising=False)
    monkeypatch.setattr(lane_library, "has_ifma", lambda: True)
    monkeypatch.setattr(owner, name, replacement)
    lane_library.load_lane_function.cache_clear()
    with caplog.at_level("INFO"):
        assert lane_library.choose_lane_function() == NO_LANES
    assert cause in caplog.text
