"""Records that are encoded from columns have the bytes that `encode` gives them."""

import numpy as np
import pytest

from gridquorum.protocol.column_encoding import (
    Encoded,
    Numbers,
    PowerVectors,
    hash_leaves,
    hash_level,
    join_columns,
)
from gridquorum.protocol.encoding import decode, encode, encode_power_vector
from gridquorum.protocol.merkle import hash_groups, hash_leaf
from gridquorum.protocol.outcome import Request
from gridquorum.protocol.units import MAX_POWER_W, VECTOR_SHAPE
from tests.market.district import District


def test_values_at_every_boundary_of_a_width():
    numbers = np.array([(1 << bits) + offset for bits in (0, 7, 8, 16, 32, 62) for offset in (-1, 0)])
    extremes_w = [0, -1, 2**31 - 1, -(2**31), 2**31, -(2**31) - 1, 2**32, -(2**32), MAX_POWER_W, -MAX_POWER_W]
    power_w = np.random.default_rng(1).integers(-(2**31), 2**31, (len(numbers), *VECTOR_SHAPE))
    for row, value_w in enumerate(extremes_w):
        power_w[row, row % 2, [0, 10 * row + 5]] = value_w
    rows, choices = power_w.astype(np.uint8), [None, b"", b"x" * 300]
    leaves = join_columns(
        Numbers(numbers, [4, 1]),
        PowerVectors(power_w),
        Encoded.from_rows(rows),
        Encoded.from_values(choices).select(numbers % 3),
    )
    expected = [
        encode(([number], encode_power_vector(vector_w), row.tobytes(), choices[number % 3]))
        for number, vector_w, row in zip(numbers.tolist(), power_w, rows, strict=True)
    ]
    assert list(leaves) == [leaves[index] for index in range(len(leaves))] == expected
    assert hash_leaves(leaves) == b"".join(map(hash_leaf, expected))


def test_request_has_every_field_in_its_place():
    district = District()
    district.open_solve()
    district.commit(district.create_bids(excluded=[2]))
    solve = district.state.solve
    for site, leaf in enumerate(solve.request_document.leaves):
        request = decode(leaf, Request)
        assert encode(request) == leaf
        assert (request.site, request.last_heard_round) == (site, int(site != 2))
        assert request.reference_w == encode_power_vector(solve.exchange.requests.reference_w[site])
        allowed_w = [[item.max_supply_w, item.max_draw_w] for item in request.limits.allowed]
        assert allowed_w == solve.bids.limits.allowed_w[site].tolist()


@pytest.mark.parametrize("digest_count", [1, 255, 256, 257, 2049])
def test_level_of_a_tree_has_the_digests_that_a_reader_computes(digest_count):
    level = np.random.default_rng(digest_count).bytes(32 * digest_count)
    assert hash_level(level) == hash_groups(level)
