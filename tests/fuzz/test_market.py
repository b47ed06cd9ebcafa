"""No correctly signed payload may make a block's execution raise, or its result undecodable."""

import dataclasses
from functools import cache

from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from gridquorum import market
from gridquorum.protocol.encoding import decode, decode_union, encode
from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.outcome import DocumentKind, Outcome
from gridquorum.protocol.payloads import Payload
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.execution import execute_batches
from tests.audit.ledgers import get_ledger
from tests.fuzz.strategies import build_values, create_settings, mutate_structure
from tests.fuzz.test_extreme_entries import check_bills

ELAPSED_TIMES_MS = [1, 100, 5_000, 61_000, INTERVAL_MS, 200 * INTERVAL_MS]
# Each field that must match the state is drawn as an offset, and `move_to_state` adds the state's value.
PAYLOADS = build_values(
    Payload, time_ms=st.sampled_from([0, 1, 9_000, 11_000]), case=st.just(1), service_count=st.just(0)
)


@cache
def list_states():
    """The state before each block."""
    ledger = get_ledger()
    states = [market.create_state(ledger.genesis)]
    for stored in ledger.blocks[:-1]:
        states.append(execute_batches(states[-1], stored.block.header.context, stored.block.batches).state)
    return states


@cache
def get_keys():
    keys = get_ledger().district.keys
    parties = (*keys.sites, *keys.feeders, *keys.validators)
    return {
        key.public_key: key for key in (keys.auditor, *(k for party in parties for k in vars(party).values()))
    }


def move_to_state(payload, state, time_ms):
    open_round = market.get_open_round(state)
    bases = {"time_ms": time_ms, "sequence": time_ms, "first_interval": time_ms // INTERVAL_MS}
    changes = {
        name: value + bases[name]
        for name, value in structs.asdict(payload).items()
        if name in bases and value < 1 << 20
    }
    if open_round and hasattr(payload, "round") and payload.round < 3:
        changes |= {"solve": open_round.solve, "round": max(open_round.round - payload.round, 0)}
    return structs.replace(payload, **changes)


def draw_signers(data, payload):
    """Mostly the keys that may sign the payload, since the others are rejected before any other rule."""
    keys = get_ledger().district.keys
    site_keys = keys.sites[getattr(payload, "site", data.draw(st.integers(0, 2))) % len(keys.sites)]
    choices = [
        [site_keys.bidding if hasattr(payload, "site") else site_keys.meter],
        [validator.owner for validator in keys.validators],
        [site_keys.owner, keys.feeders[0].owner],
        list(get_keys().values()),
    ]
    return data.draw(st.sampled_from(choices))


def draw_entries(data, state, time_ms, honest_entries):
    signed = [(entry.payload, [get_keys()[entry.public_key]]) for entry in honest_entries]
    if signed and data.draw(st.booleans()):
        index = data.draw(st.integers(0, len(signed) - 1))
        try:
            payload = decode_union(data.draw(mutate_structure(encode(signed[index][0]))), Payload)
            signed[index] = (payload, signed[index][1])
        except DecodeError:
            del signed[index]
    for payload in data.draw(st.lists(PAYLOADS, max_size=4)):
        item = (move_to_state(payload, state, time_ms), draw_signers(data, payload))
        signed.insert(data.draw(st.sampled_from([0, len(signed)])), item)
    district = get_ledger().genesis.fingerprint
    return [parse_entry(sign_entry(payload, key, district).data) for payload, keys in signed for key in keys]


def check_filter(state, block):
    """The retained entries pass the filter again, at the same charges."""
    first = market.filter_entries(state, block)
    retained = block.entries.select(first.is_retained.nonzero()[0])
    second = market.filter_entries(state, dataclasses.replace(block, entries=retained))
    assert second.is_retained.all() and second.state.membership.quotas == first.state.membership.quotas


def execute_checked(state, height, time_ms, entries):
    closes_round = market.get_open_round(state) is not None
    for entry in entries:
        market.is_pending(state, entry)
    block = market.BlockInput(height, 0, time_ms, closes_round, EntryTable.from_entries(entries))
    check_filter(state, block)
    transition = market.execute_block(state, block)
    assert decode(encode(transition.outcome), Outcome) == transition.outcome
    for kind, document in zip(transition.outcome.document_kinds, transition.documents, strict=True):
        if kind == DocumentKind.BILLS:
            check_bills(document)
    if transition.is_checkpoint:
        snapshot = market.encode_state(transition.state)
        restored = market.restore_state(get_ledger().genesis, snapshot, transition.state_root)
        assert market.encode_state(restored) == snapshot
    return transition.state


@create_settings(150)
@given(data=st.data())
def test_any_signed_payloads_execute_from_any_state_of_a_real_ledger(data):
    blocks = get_ledger().blocks
    height = data.draw(st.sampled_from(range(1, len(blocks))))
    state, offset_ms = list_states()[height - 1], 0
    for stored in blocks[height - 1 : height + data.draw(st.integers(0, 5))]:
        offset_ms += data.draw(st.sampled_from([0] * 12 + ELAPSED_TIMES_MS))
        time_ms = stored.block.header.context.time_ms + offset_ms
        state = execute_checked(
            state, height, time_ms, draw_entries(data, state, time_ms, stored.block.entries)
        )
        height += 1
    # What was accepted must also survive the solves, bills and checkpoints that come after it.
    for _ in range(12):
        height += state.roster.parameters.checkpoint_block_count
        state = execute_checked(state, height, max(market.get_due_time_ms(state), state.time_ms + 9_000), [])
