"""Immutability, state roots and snapshots."""

import copy

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.metering.pages import add_readings
from gridquorum.market.state import State, decode_snapshot, list_snapshot_parts
from gridquorum.protocol.errors import VerificationError
from tests.market.district import LIMIT_W, District, create_genesis, create_key
from tests.market.records import replace_nested


def test_roster_knows_sites_and_members():
    roster = market.create_state(create_genesis(3)).roster
    keys = [
        create_key(role, 0).public_key for role in ("bid", "owner", "meter", "holder", "auditor", "other")
    ]
    assert [roster.get_site(key) for key in keys] == [0, 0, 0, None, None, None]
    assert [roster.is_member(key) for key in keys] == [True] * 5 + [False]


def test_competing_blocks_leave_their_parent_unchanged():
    district, twin = District(), District()
    district.open_solve()
    twin.open_solve()
    random = np.random.default_rng(2)
    sent = []
    while district.outcome.solve_end is None:
        bids = district.create_bids()
        rival = copy.copy(district)
        rival.commit([*sent[-12:], district.create_bid(1, 5), *bids, district.create_bid(2, LIMIT_W + 1)])
        copy.copy(district).commit([district.create_bid(3, LIMIT_W), *bids[4:]])
        sent += bids
        entries = [bid for bid in sent[-12:] if random.random() < 0.7]
        assert district.commit(entries) == twin.commit(entries)
        assert district.transition.state_root == twin.transition.state_root != rival.transition.state_root
    assert market.encode_state(district.state) == market.encode_state(twin.state)


@pytest.fixture
def district():
    """A district at a checkpoint after a solve."""
    district = District(checkpoint_block_count=3)
    district.open_solve()
    while district.commit(district.create_bids()).solve_end is None:
        assert not district.transition.is_checkpoint
    district.commit()
    assert district.transition.is_checkpoint
    return district


def test_restored_state_continues_identically(district):
    data = market.encode_state(district.state)
    restored = copy.copy(district)
    restored.state = market.restore_state(district.genesis, data, district.transition.state_root)
    assert market.encode_state(restored.state) == data
    assert restored.run_solve() == district.run_solve()
    assert restored.transition.state_root == district.transition.state_root


def test_altered_snapshot_is_refused(district):
    data, root = market.encode_state(district.state), district.transition.state_root
    offsets = [*range(64), *range(64, len(data), 997), len(data) - 1]
    for altered in (b"", data + b"\0", *(data[:i] + bytes([data[i] ^ 1]) + data[i + 1 :] for i in offsets)):
        with pytest.raises(VerificationError):
            market.restore_state(district.genesis, altered, root)
    with pytest.raises(VerificationError):
        market.restore_state(create_genesis(5), data, root)


def test_large_pages_are_parts_of_a_snapshot_without_a_copy(district):
    registers_wh = np.random.default_rng(0).integers(0, 1 << 32, (30_000, 4))
    readings = np.column_stack((np.full(len(registers_wh), district.time_ms), registers_wh, 0 * registers_wh))
    pages = add_readings({}, district.get_interval(), np.arange(len(readings)), readings, 0 * registers_wh)
    state = replace_nested(district.state, "settlement.days.pages", pages)
    parts, column = list_snapshot_parts(state), pages[district.get_interval()].first_readings.columns[1]
    assert any(part is column.data for part in parts)
    assert decode_snapshot(district.genesis, b"".join(parts), State).settlement.days.pages == pages
