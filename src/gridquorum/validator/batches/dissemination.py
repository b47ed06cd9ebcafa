"""Spreads batches, and decides which of them the leader may and must include.

A leader may name a batch that a quorum has acknowledged, so a relay that withholds it from some validators
delays no block. While no validator has lately had to fetch a batch, the leader saves that message delay, and
also names those whose signatures it has checked. Withholding then costs one slow round in several solves.

When a batch stays out of the ledger, each holder reports that to everyone, and confirms it once a quorum has.
With f + 1 confirmations, f + 1 honest validators hold the batch and have checked it, so the leader fetches
and names it, and serves fewer copies than its relay has sent. With a quorum of confirmations the leader must
have seen f + 1, so it is censoring if it still omits the batch. No site or relay can frame a leader this way,
because it takes honest confirmations that the leader also receives.

The relays' windows and quotas bound the pool, whatever backlog the clients have.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from heapq import nlargest
from math import inf
from typing import Final

import numpy as np

from gridquorum import market
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.authenticators import split_tags
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.payloads import RequestId
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import (
    ATTESTATION_BLOCK_COUNT,
    MAX_ATTESTED_DIGESTS_PER_VALIDATOR,
    Attestations,
    BatchPool,
    PooledBatch,
)
from gridquorum.validator.batches.relay import RelayedBatch
from gridquorum.validator.batches.selection import fill_block
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import Acknowledgement, BatchMessage, BatchRequest, Omission
from gridquorum.validator.peers import list_peers
from gridquorum.validator.timer import Timer

# Finalized blocks without a batch, after which it is reported; then the leader is; or else it is dropped.
REPORT_BLOCK_COUNT: Final = 2
CENSORSHIP_BLOCK_COUNT: Final = 3
EXPIRY_BLOCK_COUNT: Final = 8
# Per reported batch and block. During a long halt, reports outlive their batches in every pool.
MAX_FETCH_COUNT: Final = 3
# A faulty leader can name any number of signatures, and checking them must not delay its timeout.
MAX_FETCHED_ENTRIES_PER_STEP: Final = 512
# After a fetch, acknowledgements are awaited for the rest of that solve and for this many more.
DISTRUST_SOLVE_COUNT: Final = 4
# Without an open round, acknowledgements wait this long to share a message.
ACKNOWLEDGEMENT_DELAY_MS: Final = 2.0


def _split_digests(digests: Sequence[Digest]) -> Iterator[tuple[Digest, ...]]:
    """Yield as many as one message holds."""
    for start in range(0, len(digests), MAX_BLOCK_BATCH_COUNT):
        yield tuple(digests[start : start + MAX_BLOCK_BATCH_COUNT])


class Dissemination:
    def __init__(
        self,
        committee: Committee,
        index: int,
        limits: Limits,
        authenticator: BatchAuthenticator,
        outbox: Outbox,
        get_finalized_view: Callable[[], int],
    ) -> None:
        self._get_finalized_view = get_finalized_view
        self.pool = BatchPool(committee, limits)
        self.collection: Collection | None = None
        # Of the round after `collection`, from the notarization of its early block until the next commit.
        self.early_collection: Collection | None = None
        self._committee = committee
        self._index = index
        self._limits = limits
        self._authenticator = authenticator
        self._outbox = outbox
        # Twice a relay's own burst, since its clock of ticks differs from this validator's.
        self._budgets = [limits.create_relay_budget(burst_factor=2) for _ in range(committee.size)]
        # A relay can evict its own batches from the pool at will, but must not undo what they were used for:
        # the MACs that passed, by relay and for more than its burst, and the batches of the own proposal.
        self._authentic_digests: defaultdict[int, BoundedMap[Digest, None]] = defaultdict(
            lambda: BoundedMap(4 * limits.relay_entry_burst)
        )
        self._proposed_batches: dict[Digest, PooledBatch] = {}
        # With whether each came from its relay.
        self._fetched_messages: dict[Digest, tuple[BatchMessage, bool]] = {}
        self._acknowledgement_deadline_ms = 0.0
        self._vouched_view = 0
        self._last_distrusted_solve = -1
        self._request_times_ms: BoundedMap[Digest, float] = BoundedMap(MAX_BLOCK_BATCH_COUNT)
        # By peer, the digests that were requested from it. An answer may come late, or after another peer's.
        self._awaited_digests: defaultdict[int, BoundedMap[Digest, int]] = defaultdict(
            lambda: BoundedMap(MAX_BLOCK_BATCH_COUNT)
        )
        self._fetch_counts: BoundedMap[Digest, int] = BoundedMap(
            committee.size * MAX_ATTESTED_DIGESTS_PER_VALIDATOR
        )
        # Batches that a quorum has confirmed, with the blocks that have omitted them since.
        self._obligations: dict[Digest, int] = {}

    @property
    def trusts_relays(self) -> bool:
        """Whether a batch that the leader holds is taken to reach all followers."""
        return self.collection is not None and self.collection.round_id[0] > self._last_distrusted_solve

    @property
    def has_obligations(self) -> bool:
        return bool(self._obligations)

    @property
    def has_fetched_batches(self) -> bool:
        return bool(self._fetched_messages)

    @property
    def is_leader_censoring(self) -> bool:
        return any(count >= CENSORSHIP_BLOCK_COUNT for count in self._obligations.values())

    def publish(self, relayed: RelayedBatch, now_ms: float) -> None:
        tags = split_tags(relayed.authenticators, self._committee.size)
        for peer in list_peers(self._index, self._committee.size):
            self._outbox.send(peer, BatchMessage(relayed.batch, tags[peer]))
        bidders = self._authenticator.check_tags(relayed.batch, b"").bidders
        self._add(relayed.batch, self._index, True, bidders, now_ms)

    def receive(self, sender: int, message: BatchMessage, now_ms: float, tick: float) -> None:
        budget = self._budgets[sender]
        has_budget = budget.has_credit(tick)
        if not (has_budget or self._request_times_ms):
            return
        batch = message.batch
        is_pushed = has_budget and batch.relay == sender
        is_requested = self._request_times_ms.pop(batch.digest, None) is not None
        is_answer = self._take_answer(sender, batch.digest)
        if has_budget and not (is_requested or is_answer):
            budget.charge(batch)
        if is_requested:
            # An unsigned bid that passes by MAC incriminates `batch.relay`, which anyone can set.
            fetched = message if batch.relay == sender else BatchMessage(batch)
            self._fetched_messages[batch.digest] = (fetched, is_pushed)
        elif is_pushed and not self.pool.is_known(batch.digest):
            self._authenticate(message, sender, is_pushed, now_ms)

    def add_fetched(self, now_ms: float) -> None:
        """Check fetched batches as this validator's own work.

        On arrival their signatures would count against the sender, so a relay that withholds its batches
        could have the leader throttled.
        """
        entry_count = 0
        while self._fetched_messages and entry_count < MAX_FETCHED_ENTRIES_PER_STEP:
            message, is_pushed = self._fetched_messages.pop(next(iter(self._fetched_messages)))
            entry_count += len(message.batch.table)
            if message.batch.digest not in self.pool.batches:
                self._authenticate(message, None, is_pushed, now_ms)

    def is_vouched_for(self, batches: Sequence[PooledBatch], view: int, voters: Set[int]) -> bool:
        """Whether an honest validator has authenticated each batch of a proposal. `voters` vouch for all.

        A validator that cannot tell by itself says which of them it has authenticated, since each batch may
        have convinced other validators, and then too few could vote first.
        """
        doubted_digests = [pooled.batch.digest for pooled in batches if not pooled.is_authentic]
        acknowledgements, max_faulty = self.pool.acknowledgements, self._committee.max_faulty
        if all(len(acknowledgements.get_validators(key) | voters) > max_faulty for key in doubted_digests):
            return True
        if self._vouched_view < view:
            self._vouched_view = view
            digests = tuple(pooled.batch.digest for pooled in batches if pooled.is_authentic)
            self._outbox.broadcast(Acknowledgement(digests))
        return False

    def request(self, digests: Iterable[Digest], peer: int, retry_ms: float, timer: Timer) -> None:
        self._distrust_relays()
        if due_digests := self._start_requests(digests, retry_ms, timer):
            self._send_request(peer, tuple(due_digests))

    def retain_proposed(self, batches: Iterable[PooledBatch]) -> None:
        self._proposed_batches = {pooled.batch.digest: pooled for pooled in batches}

    def serve(self, peer: int, request: BatchRequest) -> int:
        """Send the requested batches, and return their size."""
        self._distrust_relays()
        pooled_batches, proposed_batches = self.pool.batches, self._proposed_batches
        found = (
            pooled_batches.get(key) or proposed_batches.get(key) for key in dict.fromkeys(request.digests)
        )
        held = [pooled for pooled in found if pooled]
        for pooled in held:
            self._outbox.send(peer, BatchMessage(pooled.batch))
        return sum(pooled.size for pooled in held)

    def resend(self, peer: int, leader: int) -> None:
        """Repeat what a peer missed while it was disconnected."""
        for pooled in self.pool.batches.values():
            if pooled.source == self._index:
                self._outbox.send(peer, BatchMessage(pooled.batch))
        for is_confirmed, attestations in ((False, self.pool.omissions), (True, self.pool.confirmations)):
            own_digests = attestations.get_digests(self._index)
            for digests in _split_digests([digest for digest in self.pool.batches if digest in own_digests]):
                self._outbox.send(peer, Omission(digests, is_confirmed))
        if peer == leader:
            self._repeat_acknowledgements()

    def update_charges(self) -> None:
        """Call when sites have joined. The leader and its voters must agree on the size of a block."""
        for pooled in self.pool.batches.values():
            pooled.size = self._limits.compute_charged_size(pooled.batch)

    def start_term(self) -> None:
        # A request that the previous leader has ignored must not delay the one to its successor.
        self._request_times_ms.clear()
        self._fetched_messages.clear()
        self._fetch_counts.clear()
        self.early_collection = None
        # Every successor has received the same reports, so one block shows whether it censors too.
        self._obligations = {
            digest: min(count, CENSORSHIP_BLOCK_COUNT - 1) for digest, count in self._obligations.items()
        }
        self._repeat_acknowledgements()
        self._repeat_expired_reports()

    def record_block(self, batches: Sequence[Batch], is_leaders_choice: bool, view: float = inf) -> None:
        self.pool.record_block(batches, view)
        self._fetched_messages.clear()
        self._request_times_ms.clear()
        self._fetch_counts.clear()
        for digest, pooled in list(self.pool.batches.items()):
            if pooled.omission_count >= self._get_expiry_block_count(digest):
                self.pool.remove(digest)
        self._obligations = {
            key: count + is_leaders_choice
            for key, count in self._obligations.items()
            if key in self.pool.batches
        }
        self._repeat_expired_reports()
        self._confirm_omissions(self.pool.omissions.attested)

    def open_round(self, open_round: market.OpenRound | None, now_ms: float) -> None:
        """`open_round` is that of the finalized tip."""
        if open_round is None:
            self.collection = self.early_collection = None
        elif self.collection is None or not self.collection.is_for(open_round):
            early, self.early_collection = self.early_collection, None
            if early is None or not early.is_for(open_round):
                early = self._create_collection(open_round, now_ms)
            self.collection, early.finalized_ms = early, now_ms

    def open_early_round(self, open_round: market.OpenRound | None, now_ms: float) -> None:
        """The window starts when the sites get their requests, so that it follows their pace."""
        self.early_collection = open_round and self._create_collection(open_round, now_ms)

    def acknowledge(self, leader: int, timer: Timer) -> None:
        """During a round, one message covers all its batches; otherwise the leader would receive n^2."""
        if not self.pool.unacknowledged:
            return
        collection, early = self.collection, self.early_collection
        # An early round's bids arrive while the round before it awaits its finalization.
        if early and all(early.get_bidders(self.pool.batches[key]) for key in self.pool.unacknowledged):
            collection = early
        if collection is None:
            is_due = timer.has_passed(self._acknowledgement_deadline_ms)
        else:
            is_due = not collection.missing_sites or timer.has_passed(collection.window_end_ms)
        if is_due:
            unacknowledged, self.pool.unacknowledged = self.pool.unacknowledged, {}
            for digests in _split_digests(self.pool.select_unincluded(unacknowledged)):
                if leader == self._index:
                    self.pool.acknowledgements.add(leader, digests)
                else:
                    self._outbox.send(leader, Acknowledgement(digests))

    def record_omissions(self, reporter: int, digests: Sequence[Digest], is_confirmed: bool = False) -> None:
        self.pool.omissions.add(reporter, digests)
        if is_confirmed:
            self._record_confirmations(reporter, digests)
        self._confirm_omissions(digests)

    def report_omissions(self, idle_since_ms: float | None, timeout_ms: float, timer: Timer) -> None:
        """idle_since_ms is when the leader became free to propose an idle block, if it is."""
        overdue = []
        # Batches become overdue in the order of their arrival.
        for pooled in self.pool.unreported.values():
            if pooled.omission_count < REPORT_BLOCK_COUNT and (
                idle_since_ms is None
                or not timer.has_passed(max(idle_since_ms, pooled.arrival_ms) + timeout_ms)
            ):
                break
            overdue.append(pooled)
        for pooled in overdue:
            del self.pool.unreported[pooled.batch.digest]
            if pooled.has_valid_signatures is None:
                pooled.has_valid_signatures = self._check_signatures(pooled)
        for digests in _split_digests([item.batch.digest for item in overdue if item.has_valid_signatures]):
            self.record_omissions(self._index, digests)
            self._outbox.broadcast(Omission(digests))
            timer.request_wake(timer.now_ms)

    def fetch_omitted(self, retry_ms: float, timer: Timer) -> None:
        """Ask each reporter, in one message, for the batches with the most confirmations."""
        omissions, confirmations, missing_digests = self.pool.omissions, self.pool.confirmations, []
        for digest in confirmations.attested:
            if (pooled := self.pool.batches.get(digest)) is None:
                if self._fetch_counts.get(digest, 0) < MAX_FETCH_COUNT:
                    missing_digests.append(digest)
            elif pooled.source not in (None, self._index):
                # Its relay could evict it just before the proposal, which would look like censorship.
                self.pool.pin(pooled)
        if not missing_digests:
            return
        digests = nlargest(
            MAX_BLOCK_BATCH_COUNT, missing_digests, lambda key: len(confirmations.get_validators(key))
        )
        due_digests = self._start_requests(digests, retry_ms, timer)
        for digest in due_digests:
            self._fetch_counts.put(digest, self._fetch_counts.get(digest, 0) + 1)
        for peer in list_peers(self._index, self._committee.size):
            if reported := tuple(
                digest for digest in due_digests if peer in omissions.get_validators(digest)
            ):
                self._send_request(peer, reported)

    def select_batches(self) -> list[PooledBatch]:
        """What the leader can name now; confirmed batches have priority."""
        pool = self.pool
        digests = pool.confirmations.attested | pool.acknowledgements.attested
        if self.trusts_relays:
            digests |= {
                digest: None for digest, pooled in pool.batches.items() if pooled.has_valid_signatures
            }
        candidates = (pool.batches[digest] for digest in digests if digest in pool.batches)
        return fill_block(candidates, self.collection, self._limits)

    def predict_batches(self) -> list[PooledBatch]:
        """What the leader will name if every validator holds the same batches as this one."""
        return fill_block(self.pool.batches.values(), self.collection, self._limits)

    def _create_collection(self, open_round: market.OpenRound, now_ms: float) -> Collection:
        collection = Collection(
            open_round, now_ms, self.collection, self._limits.site_count, self._committee.size
        )
        for pooled in self.pool.batches.values():
            collection.add(pooled, now_ms)
        return collection

    def _distrust_relays(self) -> None:
        if self.collection is not None:
            self._last_distrusted_solve = self.collection.round_id[0] + DISTRUST_SOLVE_COUNT

    def _has_quorum(self, attestations: Attestations, digest: Digest) -> bool:
        """Whether this validator holds the batch, and is among a quorum that has named it."""
        validators = attestations.get_validators(digest)
        is_held = self._index in validators and digest in self.pool.batches
        return is_held and len(validators) >= self._committee.quorum

    def _confirm_omissions(self, digests: Iterable[Digest]) -> None:
        confirmed_digests = self.pool.confirmations.get_digests(self._index)
        due_digests = [
            digest
            for digest in dict.fromkeys(digests)
            if digest not in confirmed_digests and self._has_quorum(self.pool.omissions, digest)
        ]
        for part in _split_digests(due_digests):
            self._record_confirmations(self._index, part)
            self._outbox.broadcast(Omission(part, is_confirmed=True))

    def _record_confirmations(self, validator: int, digests: Sequence[Digest]) -> None:
        self.pool.confirmations.add(validator, digests)
        for digest in digests:
            if self._has_quorum(self.pool.confirmations, digest):
                self._obligations.setdefault(digest, 0)

    def _get_expiry_block_count(self, digest: Digest) -> float:
        """A batch with f + 1 reports waits for those of lagging validators."""
        if digest in self.pool.confirmations.attested:
            return inf
        return ATTESTATION_BLOCK_COUNT if digest in self.pool.omissions.attested else EXPIRY_BLOCK_COUNT

    def _send_request(self, peer: int, digests: tuple[Digest, ...]) -> None:
        awaited = self._awaited_digests[peer]
        for digest in digests:
            awaited.put(digest, awaited.get(digest, 0) + 1)
        self._outbox.send(peer, BatchRequest(digests))

    def _take_answer(self, peer: int, digest: Digest) -> bool:
        """Return whether `peer` owed this batch. Charging it would drop an honest relay's next bids."""
        count = self._awaited_digests[peer].pop(digest, 0)
        if count > 1:
            self._awaited_digests[peer].put(digest, count - 1)
        return count > 0

    def _start_requests(self, digests: Iterable[Digest], retry_ms: float, timer: Timer) -> list[Digest]:
        """Return those of the `digests` that are due to be requested."""
        due_digests = [
            digest
            for digest in digests
            if digest not in self._fetched_messages
            and (
                digest not in self._request_times_ms
                or timer.has_passed(self._request_times_ms[digest] + retry_ms)
            )
        ]
        for digest in due_digests:
            self._request_times_ms.put(digest, timer.now_ms)
        return due_digests

    def _authenticate(
        self, message: BatchMessage, source: int | None, is_pushed: bool, now_ms: float
    ) -> None:
        batch = message.batch
        bidders, untagged_indexes = self._authenticator.check_tags(batch, message.tags)
        was_authentic = batch.digest in self._authentic_digests.get(batch.relay, ())
        is_authentic = was_authentic or self._authenticator.is_authentic(batch, untagged_indexes)
        if is_authentic and is_pushed:
            self._authentic_digests[batch.relay].put(batch.digest, None)
        if not is_authentic and self._authenticator.is_refused_by_all(batch):
            return
        # Any other batch that fails is kept, since others may vouch for it and a fetch takes time.
        pooled = self._add(batch, source, is_authentic, bidders, now_ms)
        pooled.untagged_indexes = untagged_indexes if is_authentic and not was_authentic else None
        pooled.has_valid_signatures = None if is_authentic else False

    def _add(
        self,
        batch: Batch,
        source: int | None,
        is_authentic: bool,
        bidders: dict[RequestId, set[int]],
        now_ms: float,
    ) -> PooledBatch:
        size = self._limits.compute_charged_size(batch)
        pooled = PooledBatch(batch, source, size, is_authentic, bidders, now_ms, self._get_finalized_view())
        if not self.pool.unacknowledged:
            self._acknowledgement_deadline_ms = now_ms + ACKNOWLEDGEMENT_DELAY_MS
        self.pool.add(pooled)
        if self.collection:
            self.collection.add(pooled, now_ms)
        if self.early_collection:
            self.early_collection.add(pooled, now_ms)
        return pooled

    def _check_signatures(self, pooled: PooledBatch) -> bool:
        """No throttle counts this work against the relay, so it does not repeat what was done on arrival."""
        batch = pooled.batch
        if pooled.untagged_indexes is None:
            return self._authenticator.is_authentic(batch, np.arange(len(batch.table)))
        return self._authenticator.are_other_entries_signed(batch, pooled.untagged_indexes)

    def _repeat_acknowledgements(self) -> None:
        self.pool.unacknowledged = {
            key: None for key, pooled in self.pool.batches.items() if pooled.is_authentic
        }

    def _repeat_expired_reports(self) -> None:
        pool, reported_digests = self.pool, self.pool.omissions.get_digests(self._index)
        pool.unreported = OrderedDict(
            item
            for item in pool.batches.items()
            if item[0] in pool.unreported or item[0] not in reported_digests
        )
