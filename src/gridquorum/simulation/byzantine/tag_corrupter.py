"""`corrupt_tags`: makes bids pass authentication at some validators only.

The event's sites collude, so the relay has their keys: it gives a bid an invalid signature and MACs
that are valid for chosen validators. Each colluder forges a bid of one site that is not yet contained in
every batch. The tags of honest sites' bids are garbled.
"""

import itertools
from typing import Final

from msgspec import structs

from gridquorum.protocol.authenticators import TAG_SIZE, MacKey
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.relay import RelayedBatch
from gridquorum.validator.timer import Timer

# Rare enough that the sites keep this relay, so that their forged bids reach a block.
LOSS_PERIOD: Final = 16


class TagCorrupter(Colluder):
    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        committee = self.committee
        self._mac_keys = {
            key.public_key: [MacKey(key, card.signing_key, committee.district) for card in committee.cards]
            for key in map(SigningKey, context.request.site_seeds)
        }
        self._batch_numbers = itertools.count(1)
        self._relay_honestly = self.node.relay.take_batch
        self.override_method(self.node.relay, "take_batch", self._take_batch)

    def _take_batch(self, collection: Collection | None, timer: Timer, tick: float) -> RelayedBatch | None:
        if (relayed := self._relay_honestly(collection, timer, tick)) is None:
            return None
        entries = list(relayed.batch.entries)
        if indexes := [index for index, entry in enumerate(entries) if self._may_forge(entry)]:
            index = min(indexes, key=lambda index: entries[index].public_key)
            entries[index] = _break_signature(entries[index])
        batch = structs.replace(relayed.batch, entry_bytes=tuple(entry.data for entry in entries))
        # Just enough validators to attest the batch, the leader among them; now and then one too few.
        count = self.committee.quorum - len(self.colluders) - (next(self._batch_numbers) % LOSS_PERIOD == 0)
        honest_peers = sorted(self.honest_peers, key=lambda peer: peer != self.node.simplex.leader)
        convinced = {*self.colluders, *honest_peers[:count]}
        return RelayedBatch(batch, [self._create_authenticator(entry, convinced) for entry in entries])

    def _create_authenticator(self, entry: Entry, convinced: set[int]) -> bytes:
        if not self._is_colluding(entry):
            return bytes(TAG_SIZE * self.committee.size)
        return b"".join(
            mac_key.compute_tag(entry.digest) if validator in convinced else bytes(TAG_SIZE)
            for validator, mac_key in enumerate(self._mac_keys[entry.public_key])
        )

    def _may_forge(self, entry: Entry) -> bool:
        solve, bid = self.node.chain.tip.state.solve, entry.payload
        if solve is None or not isinstance(bid, Bid) or not self._is_colluding(entry):
            return False
        return not solve.bids.is_contained[bid.site]

    def _is_colluding(self, entry: Entry) -> bool:
        return isinstance(entry.payload, Bid) and entry.public_key in self._mac_keys


def _break_signature(entry: Entry) -> Entry:
    offset = len(entry.public_key)
    return parse_entry(entry.data[:offset] + bytes([entry.data[offset] ^ 1]) + entry.data[offset + 1 :])
