"""The way of an entry into the pool: through this validator's relay, or in a peer's batch.

With workers, an entry or a batch waits until its signatures are in the cache.
"""

from functools import partial

from gridquorum.network.clock import Clock
from gridquorum.protocol.client_messages import Submit
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.relay import Relay, is_obsolete
from gridquorum.validator.chain import Chain
from gridquorum.validator.clients import ClientService
from gridquorum.validator.effects import Client
from gridquorum.validator.limits import TICK_MS
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.peers import MAX_RELAY_LAG
from gridquorum.validator.signatures.offloader import Offloader
from gridquorum.validator.stages import Stage, StageTimes
from gridquorum.validator.timer import Timer


class Intake:
    def __init__(
        self,
        chain: Chain,
        relay: Relay,
        dissemination: Dissemination,
        clients: ClientService,
        offloader: Offloader | None,
        stage_times: StageTimes,
        clock: Clock,
    ) -> None:
        # Since the boot, without those that a snapshot has skipped.
        self.block_count = 0
        self._checked_height = self._catch_up_view = 0
        self._chain = chain
        self._relay = relay
        self._dissemination = dissemination
        self._clients = clients
        self._offloader = offloader
        self._stage_times = stage_times
        self._clock = clock

    def get_tick(self, now_ms: float) -> float:
        """Return the time by which budgets refill."""
        return self.block_count + now_ms / TICK_MS

    def receive_entry(self, client: Client, message: Submit) -> None:
        entry, size_bytes = parse_entry(message.entry), len(message.entry) + len(message.authenticator)
        if not message.needs_receipt and is_obsolete(entry, self._chain.tip.state):
            return
        submit = partial(self._submit_entry, client, entry, message)
        if self._offloader is None:
            submit()
        elif not self._offloader.try_add_entry(client.remote_key, entry, size_bytes, submit):
            self._clients.refuse_entry(client, entry.digest)

    def submit_own_entry(self, entry: Entry) -> None:
        now_ms = self._clock.get_monotonic_ms()
        self._relay.submit(entry, entry.public_key, self._chain.tip.state, now_ms, self.get_tick(now_ms))

    def publish_batch(self, finalized_view: int, timer: Timer) -> bool:
        """Return whether one was due. `finalized_view` is that of the latest known finalization."""
        tip = self._chain.tip
        if self._checked_height != tip.context.height:
            self._checked_height = tip.context.height
            self._relay.remove_obsolete_bids(tip.state)
        # From this lag on, the standbys serve this relay's sites.
        if finalized_view > tip.context.view + MAX_RELAY_LAG:
            self._catch_up_view = finalized_view
        self._relay.is_lagging = tip.context.view < min(self._catch_up_view, finalized_view)
        collection = self._dissemination.early_collection or self._dissemination.collection
        if batch := self._relay.take_batch(collection, timer, self.get_tick(timer.now_ms)):
            self._stage_times.mark(Stage.BATCH)
            self._dissemination.publish(batch, timer.now_ms)
        return batch is not None

    def receive_batch(self, peer: int, message: BatchMessage) -> None:
        if self._offloader and message.batch.relay == peer:
            self._offloader.add_batch(message, partial(self._add_batch, peer, message))
        else:
            self._add_batch(peer, message)

    def _submit_entry(self, client: Client, entry: Entry, message: Submit) -> None:
        now_ms, state = self._clock.get_monotonic_ms(), self._chain.tip.state
        tick = self.get_tick(now_ms)
        if not self._relay.submit(
            entry, client.remote_key, state, now_ms, tick, message.authenticator, message.needs_receipt
        ):
            self._clients.refuse_entry(client, entry.digest)
        elif message.needs_receipt:
            self._clients.await_receipt(client, entry.digest)

    def _add_batch(self, peer: int, message: BatchMessage) -> None:
        now_ms = self._clock.get_monotonic_ms()
        self._dissemination.receive(peer, message, now_ms, self.get_tick(now_ms))
