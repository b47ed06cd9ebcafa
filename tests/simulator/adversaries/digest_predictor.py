"""Has followers fetch the batch that each is about to publish as a relay, and then overflows their pools."""

from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch, Context
from gridquorum.protocol.client_messages import Submit
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.messages import BatchMessage, BatchRequest, BlockProposal
from tests.simulator.adversaries.base import Adversary
from tests.simulator.sites import Session

# A relay numbers its batches by its clock, so each millisecond is one guess.
GUESS_COUNT = 300
# A follower keeps bids that it cannot authenticate, since others may vouch for them.
FILLER_ENTRIES = (bytes(96) + encode(Bid(0, 0, 0, bytes(768))),) * MAX_BATCH_ENTRY_COUNT


class DigestPredictor(Adversary):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.guessed_digests = set()
        # By follower that has yet to request them.
        self._guesses = {}
        self._fillers = []
        self._attack_end_ms = 0.0

    def rewrite_message(self, peer, message):
        """A second proposal would end the term, and with it the followers' requests."""
        is_attacking = self._scheduler.now_ms < self._attack_end_ms
        return [] if is_attacking and isinstance(message, BlockProposal) else [message]

    def act(self):
        node = self.node
        if node.simplex.leader != self.index or node.dissemination.collection or self.guessed_digests:
            return
        self._attack_end_ms = self._scheduler.now_ms + GUESS_COUNT
        filler_count = node.limits.max_block_bytes // sum(map(len, FILLER_ENTRIES)) + 1
        self._fillers = [Batch(self.index, sequence, FILLER_ENTRIES) for sequence in range(filler_count)]
        tip, time_ms = node.chain.tip, self.clock.get_time_ms()
        parent = (tip.context.height + 1, tip.context.view, tip.header.digest)
        context = Context(
            node.committee.epoch, node.simplex.view, *parent, time_ms + MAX_CLOCK_SKEW_MS, False
        )
        for peer in sorted(self.victims):
            entry_bytes = self.create_batch().batch.entry_bytes
            self._guesses[peer] = [
                Batch(peer, time_ms + offset, entry_bytes) for offset in range(GUESS_COUNT)
            ]
            digests = tuple(batch.digest for batch in self._guesses[peer] + self._fillers)
            self.guessed_digests.update(digests[:GUESS_COUNT])
            self.inject_message(peer, BlockProposal(context, digests))

    def handle_peer_message(self, peer, message):
        if isinstance(message, BatchRequest) and (guesses := self._guesses.pop(peer, None)):
            self._send_batches(peer, guesses)
            self._scheduler.call_later(20, self._submit_entry, peer, guesses[0].entry_bytes[0])
            self._scheduler.call_later(60, self._send_batches, peer, self._fillers)
        super().handle_peer_message(peer, message)

    def _send_batches(self, peer, batches):
        for batch in batches:
            self.inject_message(peer, BatchMessage(batch))

    def _submit_entry(self, peer, entry_bytes):
        """Its owner's key may connect as a client."""
        host = next(host for host in self.cluster.hosts if host.index == peer)
        if host.admit_session(session := Session(self, host)):
            session.send_to_validator(Submit(entry_bytes, needs_receipt=False))
            self._scheduler.call_later(100, host.close_session, session)

    def answer_witness_request(self, request):
        return None

    def receive(self, session, frame):
        """Ignore what a validator sends to that client."""
