"""A validator with one core, whose work takes virtual time, and whose messages pass a scenario's fault."""

from collections import deque
from functools import partial
from types import SimpleNamespace

from gridquorum.protocol.client_messages import EarlyRequest, Update
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.entry_scanner import BID, KIND
from gridquorum.protocol.votes import Certificate, Vote
from gridquorum.simulation import control
from gridquorum.simulation.worker.message_fault import FaultContext, MessageFault
from gridquorum.validator.effects import JobKind
from gridquorum.validator.messages import BatchMessage, BlockProposal, PeerMessage, SyncResponse, TaggedVote
from tests.simulator.host import Host
from tests.simulator.timing.faults import FAULTS

# The costs are fitted on one saturated machine. A message to or from a site stands for those of several.
FITTED_SITE_COUNT = 400
# Without the checks of bids' signatures; see `Settings.bid_signatures_ms`.
EXECUTION_MS = 16.0
SYNC_MS = 4.0
SEND_MS = 0.05
CLIENT_MESSAGE_MS = 0.6
RECEIVE_MS = 0.08
RECEIVE_MS_BY_TYPE = {Vote: 0.18, TaggedVote: 0.18, BatchMessage: 0.4, Certificate: 0.3, SyncResponse: 8.0}
# These costs grow with the sites, like those of an execution and of a client's message.
SITE_DEPENDENT_TYPES = (BatchMessage, SyncResponse)
NOISE_SIGMA = 0.4
# The chance that a host is preempted before it reads its input, and the mean duration.
PREEMPTION_PROBABILITY = 0.05
PREEMPTION_MS = 5.0
# On the wire, compressed and with its MAC.
BID_BYTES = 160
# A header in its compressed stream. Fitted to the 3,840 bytes of a real update with a certificate.
HEADER_BYTES = 900
# A simulated site's updates stand for those of this many, as with 400 sites and 31 validators.
SITES_PER_CLIENT = 4.3


class TimedHost(Host):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.is_paused = False
        self.cost_factor = 1.0
        # If set, the host pauses when its next proposal has reached half of its peers.
        self.pauses_when_leading = False
        self._site_factor = cluster.settings.site_factor
        # The number of real sites that one simulated site stands for.
        self._site_weight = self._site_factor * FITTED_SITE_COUNT / cluster.settings.site_count
        self._uplink_busy_until_ms = 0.0
        self._fault = None
        self._inbox = deque()
        self._busy_until_ms = 0.0

    def start_fault(self, mode, validators, sites):
        request = control.StartFault(0, mode, sites, validators)
        senders = self._send_frame, super().send_to_client
        self._fault = FAULTS[mode](FaultContext(self, self.key, request, *senders, None))

    def resume(self):
        self.is_paused = False
        self._scheduler.call_later(0, self._drain_inbox)

    def create_node(self):
        super().create_node()
        self._fault = MessageFault(SimpleNamespace(validator=self))
        self._add_cost(self.node.chain, "execute", self._site_factor * EXECUTION_MS)
        self._add_cost(self.node.store, "sync", SYNC_MS)
        cache = self.node.chain._signatures
        check_signatures = cache.check_signatures
        bid_ms = self.cluster.settings.bid_signatures_ms * self._site_weight / FITTED_SITE_COUNT

        def check_with_cost(table, indexes, *arguments):
            bid_indexes = indexes[table.rows[indexes, KIND] == BID]
            if duration_ms := bid_ms * cache.count_unchecked(table, bid_indexes):
                self._spend(duration_ms)
            return check_signatures(table, indexes, *arguments)

        cache.check_signatures = check_with_cost

    def run_job(self, job):
        if job.kind == JobKind.SYNC:
            self._spend(SYNC_MS)
        return super().run_job(job)

    def transmit(self, peer, message, frame):
        self._spend(SEND_MS)
        if self.pauses_when_leading and isinstance(message, BlockProposal) and peer > len(self.links) // 2:
            self.is_paused = True
        for passed in () if self.is_paused else self._fault.filter_to_peer(peer, frame):
            self._send_frame(peer, passed)

    def send_to_client(self, session, message):
        self._spend(self._site_factor * CLIENT_MESSAGE_MS)
        for passed in self._fault.filter_to_client(session, message):
            frame = encode(passed)
            self._upload(partial(self._estimate_client_bytes, passed, frame), session.send_to_client, frame)

    def receive_from_peer(self, peer, link, frame):
        self._enqueue(self._receive_from_peer, peer, link, frame)

    def receive_from_client(self, session, frame):
        self._enqueue(self._receive_from_client, session, frame)

    def _receive_from_peer(self, peer, link, frame):
        for passed in self._fault.filter_from_peer(peer, frame):
            message_type = type(decode_union(passed, PeerMessage))
            factor = self._site_factor if message_type in SITE_DEPENDENT_TYPES else 1.0
            self._spend(factor * RECEIVE_MS_BY_TYPE.get(message_type, RECEIVE_MS))
            super().receive_from_peer(peer, link, passed)

    def _receive_from_client(self, session, frame):
        self._spend(self._site_factor * CLIENT_MESSAGE_MS)
        for passed in self._fault.filter_from_client(session, frame):
            super().receive_from_client(session, passed)

    def _send_frame(self, peer, frame):
        self._upload(lambda: self._estimate_wire_bytes(frame), super().transmit, peer, None, frame)

    def _estimate_wire_bytes(self, frame):
        message = decode_union(frame, PeerMessage)
        if isinstance(message, BatchMessage):
            return self._site_weight * BID_BYTES * len(message.batch.table)
        return len(frame)

    def _estimate_client_bytes(self, message, frame):
        size = len(frame)
        if isinstance(message, Update | EarlyRequest) and message.request:
            header = message.proof.header if isinstance(message, Update) else message.header
            size += HEADER_BYTES - len(encode(header))
        return self._site_factor * SITES_PER_CLIENT * size

    def _upload(self, count_bytes, send, *arguments):
        """All connections share the uplink, in the order of their frames."""
        if not (mbit_per_s := self.cluster.settings.uplink_mbit_per_s):
            send(*arguments)
            return
        start_ms = max(self._uplink_busy_until_ms, self._scheduler.now_ms)
        self._uplink_busy_until_ms = start_ms + 8 * count_bytes() / (1000 * mbit_per_s)
        self._scheduler.call_at(self._uplink_busy_until_ms, send, *arguments)

    def _step(self, due_ms):
        if due_ms == self._step_due_ms:
            self._enqueue(super()._step, due_ms)

    def _enqueue(self, *call):
        if not self._inbox:
            self._scheduler.call_at(max(self._busy_until_ms, self._scheduler.now_ms), self._drain_inbox)
        self._inbox.append(call)

    def _drain_inbox(self):
        if self.cluster.random.random() < PREEMPTION_PROBABILITY:
            self._spend(self.cluster.random.expovariate(1 / PREEMPTION_MS))
        while self._inbox and not self.is_paused:
            function, *arguments = self._inbox.popleft()
            function(*arguments)
        self._busy_until_ms = self._scheduler.now_ms

    def _spend(self, duration_ms):
        """The scheduler's next event restores the true time, so only this host sees the time advance."""
        self._scheduler.now_ms += (
            self.cost_factor * duration_ms * self.cluster.random.lognormvariate(0, NOISE_SIGMA)
        )

    def _add_cost(self, owner, method_name, duration_ms):
        method = getattr(owner, method_name)

        def call_with_cost(*arguments):
            self._spend(duration_ms)
            return method(*arguments)

        setattr(owner, method_name, call_with_cost)
