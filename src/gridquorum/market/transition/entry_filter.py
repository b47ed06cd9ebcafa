"""Selects the entries of a proposed block that the ledger executes and stores; see docs/storage.md.

Anyone can copy or garble an entry. So only a *fresh* one, which no block can have retained before, uses its
signer's quota. Any other entry is retained at the cost of a key that has signed a ResendRequest for it, or
else of a small quota that all keys share. An entry of a key that was never a member's is always discarded,
and so is a second copy in one block.

A discarded entry changes nothing. Filtering the retained entries again therefore retains all of them and
gives the same state, which lets a stored block be replayed without the others.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, split_rows
from gridquorum.market.core.block import BlockInput
from gridquorum.market.membership.quotas import (
    METER_LIMITS,
    SIGNER_LIMITS,
    BlockCharges,
    QuotaKind,
    Quotas,
    ResendGrant,
    compute_shared_limits,
)
from gridquorum.market.state import State
from gridquorum.market.transition.freshness import (
    find_fresh_bids,
    find_fresh_readings,
    is_other_entry_fresh,
)
from gridquorum.protocol.encoding import DIGEST_SIZE, Digest, PublicKey
from gridquorum.protocol.entry_scanner import BID, KIND, SIZE
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.payloads import ResendRequest
from gridquorum.protocol.units import Int64Array


class FilterResult(NamedTuple):
    # The parent's, with the retained entries charged.
    state: State
    # By entry.
    is_retained: Mask
    # Of the discarded entries that a ResendRequest would have retained.
    requestable_digests: frozenset[Digest] = frozenset()


def filter_entries(state: State, block: BlockInput) -> FilterResult:
    is_first = _find_first_copies(block.entries)
    is_signed = is_first.copy()
    if block.forged_indexes:
        is_signed[list(block.forged_indexes)] = False
    # The rounds bound the fresh bids, which therefore need no byte quota.
    is_retained = find_fresh_bids(state, block, is_signed)
    if is_retained.all():
        return FilterResult(state, is_retained)
    entry_filter = _EntryFilter(state, block, is_retained, is_first & ~is_retained)
    entry_filter.charge_fresh_readings(is_signed)
    entry_filter.charge_other_fresh_entries(is_signed)
    requestable_digests = entry_filter.charge_stale_entries()
    membership = replace(state.membership, quotas=entry_filter.build_quotas())
    return FilterResult(replace(state, membership=membership), is_retained, requestable_digests)


def has_quota(state: State, key: PublicKey) -> bool:
    return state.is_client(key) or any(card.signing_key == key for card in state.roster.committee.cards)


def _find_first_copies(table: EntryTable) -> Mask:
    prefixes = np.sort(np.frombuffer(table.digests, np.uint64)[:: DIGEST_SIZE // 8])
    if (prefixes[1:] != prefixes[:-1]).all():
        return np.ones(len(table), np.bool_)
    is_first = np.zeros(len(table), np.bool_)
    is_first[np.unique(np.frombuffer(table.digests, f"V{DIGEST_SIZE}"), return_index=True)[1]] = True
    return is_first


class _EntryFilter:
    def __init__(self, state: State, block: BlockInput, is_retained: Mask, is_undecided: Mask) -> None:
        """Updates both masks, which are by entry."""
        self._state, self._block, self._table = state, block, block.entries
        self._is_retained, self._is_undecided = is_retained, is_undecided
        self._charges = BlockCharges(state.membership.quotas.full_times_ms, block.time_ms)
        self._grants = state.membership.quotas.resend_grants
        self._changed_grants: dict[PublicKey, ResendGrant] = {}

    def charge_fresh_readings(self, is_signed: Mask) -> None:
        if (readings := self._block.readings) is None or not len(readings.indexes):
            return
        fresh = find_fresh_readings(self._state, readings.select(is_signed[readings.indexes]))
        kinds = (QuotaKind.METER.value, QuotaKind.RETIRED_METER.value)
        columns = (fresh.meter_numbers, fresh.is_retired, self._table.rows[fresh.indexes, SIZE])
        self._is_undecided[fresh.indexes] = False
        self._is_retained[fresh.indexes] = [
            self._charges.try_charge(kinds[is_retired] + number.to_bytes(4), METER_LIMITS, size_bytes)
            for number, is_retired, size_bytes in zip(*(column.tolist() for column in columns), strict=True)
        ]

    def charge_other_fresh_entries(self, is_signed: Mask) -> None:
        indexes = self._table.list_other_indexes()
        for index in indexes[is_signed[indexes]].tolist():
            entry = self._table[index]
            key, payload = entry.public_key, entry.payload
            if not has_quota(self._state, key):
                continue
            if isinstance(payload, ResendRequest):
                # Nobody awaits its verdict, so a stale one is not worth storing.
                self._is_undecided[index] = False
                if self._is_request_fresh(key, payload) and self._try_charge_signer(key, index):
                    self._changed_grants[key] = ResendGrant(self._block.height, payload.entry_digest)
            elif is_other_entry_fresh(self._state, entry):
                self._is_undecided[index] = False
                self._try_charge_signer(key, index)

    def charge_stale_entries(self) -> frozenset[Digest]:
        """Return the digests of those that nobody has paid for."""
        indexes = self._select_known(np.flatnonzero(self._is_undecided))
        if not len(indexes):
            return frozenset()
        requesters, unpaid_digests = self._group_requesters(), []
        limits = compute_shared_limits(len(self._state.roster.sites))
        buckets = (QuotaKind.SHARED_OTHERS.value, QuotaKind.SHARED_BIDS.value)
        rows, digests = self._table.rows[indexes][:, [KIND, SIZE]].tolist(), self._table.list_digests(indexes)
        for index, (kind, size_bytes), digest in zip(indexes.tolist(), rows, digests, strict=True):
            grants = requesters.get(digest, {})
            is_paid = bool(grants) and any(self._try_charge_signer(key, index) for key in grants)
            if is_paid or self._charges.try_charge(buckets[kind == BID], limits, size_bytes):
                self._is_retained[index] = True
                self._changed_grants.update(
                    (key, ResendGrant(item.height, None)) for key, item in grants.items()
                )
            else:
                unpaid_digests.append(digest)
        return frozenset(unpaid_digests)

    def build_quotas(self) -> Quotas:
        grants = self._grants
        if self._changed_grants:
            grants = {
                key: item for key, item in grants.items() if has_quota(self._state, key)
            } | self._changed_grants
        return Quotas(self._charges.build_full_times_ms(), grants)

    def _select_known(self, indexes: Int64Array) -> Int64Array:
        """A revoked key has no quota, but whoever still forwards its entries needs their verdicts."""
        keys, used_keys = (
            split_rows(self._table.read_public_keys(indexes)),
            self._state.roster.members.used_keys,
        )
        return indexes[np.fromiter(map(used_keys.__contains__, keys), np.bool_, len(keys))]

    def _is_request_fresh(self, key: PublicKey, request: ResendRequest) -> bool:
        grant = self._changed_grants.get(key) or self._grants.get(key)
        return (grant.height if grant else 0) <= request.height < self._block.height

    def _try_charge_signer(self, key: PublicKey, index: int) -> bool:
        bucket, size_bytes = QuotaKind.SIGNER.value + key, self._table.rows.item(index, SIZE)
        self._is_retained[index] = is_paid = self._charges.try_charge(bucket, SIGNER_LIMITS, size_bytes)
        return is_paid

    def _group_requesters(self) -> dict[Digest, dict[PublicKey, ResendGrant]]:
        requesters = defaultdict[Digest, dict[PublicKey, ResendGrant]](dict)
        for key, grant in (self._grants | self._changed_grants).items():
            if grant.entry_digest is not None:
                requesters[grant.entry_digest][key] = grant
        return requesters
