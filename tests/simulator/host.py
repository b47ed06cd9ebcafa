"""One validator's machine. It drives a Node as ValidatorProcess does, in virtual time."""

from gridquorum.protocol.bulk_verification import NO_LANES
from gridquorum.protocol.client_messages import ClientMessage, WitnessAnswer
from gridquorum.protocol.encoding import DIGEST_SIZE, decode_union, encode
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.votes import Vote
from gridquorum.validator.effects import JobKind
from gridquorum.validator.messages import Greeting, PeerMessage, WitnessProof
from gridquorum.validator.node import Node
from tests.simulator.checkers import CheckError
from tests.simulator.checkers.memory import MemoryChecker
from tests.simulator.district import get_key
from tests.simulator.machine_disk import MachineDisk
from tests.simulator.scheduler import VirtualClock
from tests.simulator.stub_signer import STUB_LANES
from tests.storage.simulated_disk import SimulatedCrash

MAX_RESTART_DELAY_MS = 1500.0
MAX_CONSECUTIVE_STEP_COUNT = 500
MAINTENANCE_POLL_MS = 100.0
NEVER = float("inf")


class Host:
    def __init__(self, cluster, index):
        self.cluster = cluster
        self.index = index
        self.name = f"validator {index}"
        self.key = get_key("validator", index)
        self.clock = VirtualClock(cluster.scheduler, cluster.draw_clock_skew_ms())
        self.disk = MachineDisk(cluster.random, cluster.genesis.fingerprint, cluster.settings.store_limits)
        self.node = None
        self.memory = MemoryChecker(self)
        # The latest that this host knows, which decides its connections.
        self.committee = self.initial_committee = cluster.committee
        # The owner's consent to a recovery, which a file keeps.
        self.accepted_height = None
        # The clock's latest known lead over the district's, which a file keeps too.
        self.district_skew_ms = None
        self.links = {}
        self.sessions = {}
        # Since the last boot: each greeting with its sender.
        self.greetings = []
        self.paused_until_ms = 0.0
        self._scheduler = cluster.scheduler
        self._step_due_ms = NEVER
        self._consecutive_step_count = 0

    @property
    def is_honest(self):
        return self.index not in self.cluster.byzantine_indexes

    def accepts(self, other):
        return self.committee.cards[other.index].signing_key == other.key.public_key

    def attack_next_solve(self):
        """Called before the solve that must succeed."""

    def accept_height(self, height):
        self.node.loss_recovery.accepted_height = self.accepted_height = height
        self.cluster.ledger.consents.add((self.key.public_key, height))

    def boot(self):
        if self.node is not None:
            return
        self.clock.monotonic_offset_ms = self.cluster.random.uniform(1000, 1e6) - self._scheduler.now_ms
        self.greetings = []
        self._call_node(self.create_node)
        if self.node:
            known = self.node.handovers.epochs.committee
            self.committee = max(self.initial_committee, known, key=lambda item: item.epoch)
            self.cluster.network.dial_peers(self)
            self.queue_step()
            self._call_node(self._maintain_store, self.node)

    def crash(self, loses_power=True, restart_delay_ms=None):
        cluster = self.cluster
        cluster.coverage["crashes"] += 1
        if self.node and self.node.clock.get_estimate_ms() is not None:
            self.district_skew_ms = self.node.clock.estimate_skew_ms()
        self.node, self._step_due_ms = None, NEVER
        if loses_power:
            self.disk.device.crash()
        for link in self.links.values():
            # A machine without power sends no reset.
            cluster.network.close(link, max_notice_ms=1000.0 if loses_power else 0.0)
        self.links = {}
        self._close_sessions()
        if restart_delay_ms is None:
            restart_delay_ms = MAX_RESTART_DELAY_MS * cluster.random.random() ** 3
        self._scheduler.call_later(restart_delay_ms, self.boot)

    # The node's effects.

    def perform_effects(self):
        """Return the kinds of the jobs that have finished."""
        kinds = []
        while self.node and (effects := self.node.take_effects()):
            for peer, messages in effects.peer_messages:
                self.broadcast(*messages) if peer is None else self.send(peer, *messages)
            for session, message in effects.client_messages:
                self.send_to_client(session, message)
            # Sending may have crashed the host.
            for job in effects.jobs if self.node else ():
                if job.kind == JobKind.EXECUTION:
                    _parent, context, *_ = job.run.args
                    self.cluster.votes.record_complete_block(self, context)
                if delay_ms := self.cluster.settings.worker_delay_ms:
                    delay_ms *= self.cluster.random.expovariate(1)
                    self._scheduler.call_later(delay_ms, self.finish_job, self.node, job)
                else:
                    self.node.finish_job(job, self.run_job(job))
                    kinds.append(job.kind)
        return kinds

    def run_job(self, job):
        self.cluster.coverage[f"{job.kind.name.lower()}_jobs"] += 1
        return job.run()

    def step_node(self):
        wake_ms = self.node.step()
        return 0.0 if self.perform_effects() else wake_ms

    def finish_job(self, node, job):
        if node is self.node and self._scheduler.now_ms < self.paused_until_ms:
            self._scheduler.call_at(self.paused_until_ms, self.finish_job, node, job)
        elif node is self.node:
            self._handle_input(lambda: node.finish_job(job, self.run_job(job)))

    def send(self, peer, message):
        self._check_output(message)
        self.transmit(peer, message, encode(message))

    def broadcast(self, *messages):
        for message in messages:
            self._check_output(message)
            frame = encode(message)
            for peer in list(self.links):
                self.transmit(peer, message, frame)

    def transmit(self, peer, message, frame):
        self.cluster.network.transmit(self, peer, message, frame)

    def send_to_client(self, session, message):
        if self.is_honest:
            self.cluster.ledger.check_served_message(self, message)
        session.send_to_client(encode(message))

    # Input.

    def connect_peer(self, peer):
        if self.node:
            self._handle_input(self.node.connect_peer, peer)

    def disconnect_peer(self, peer):
        self._handle_input(self.node.disconnect_peer, peer)

    def receive_from_peer(self, peer, link, frame):
        if self.links.get(peer) is not link:
            return
        try:
            self.handle_peer_message(peer, decode_union(frame, PeerMessage))
        except (DecodeError, VerificationError) as error:
            if self.is_honest and peer not in self.cluster.byzantine_indexes:
                raise CheckError(f"{self.name} refused honest validator {peer}: {error}") from error
            self.cluster.coverage["refused_messages"] += 1
            if isinstance(error, DecodeError):
                self.cluster.network.close(link)

    def handle_peer_message(self, peer, message):
        if isinstance(message, Greeting) and self in self.cluster.votes.suspected_hosts:
            self.greetings.append((peer, message))
        if peer not in self.cluster.byzantine_indexes:
            self._record_shown_votes(message)
        self._handle_input(self.node.receive_from_peer, peer, message)

    def admit_session(self, session):
        is_reachable = self.cluster.network.is_reachable(self, session.client)
        if is_reachable and self.node and self.node.may_admit(session.remote_key):
            self.sessions[session] = None
        elif is_reachable and self.node and self.node.is_asking_witnesses:
            self._ask_witness(session)
        return session in self.sessions

    def _ask_witness(self, session):
        answer = session.client.answer_witness_request(self.node.witnesses.create_request())
        if answer is not None:
            delay_ms = max(
                2 * self.cluster.settings.latency_ms, self.paused_until_ms - self._scheduler.now_ms
            )
            self._scheduler.call_later(delay_ms, self._receive_answer, self.node, session, encode(answer))

    def _receive_answer(self, node, session, frame):
        if node is self.node:
            try:
                answer = decode_union(frame, ClientMessage)
                self._record_shown_votes(answer)
                self._handle_input(node.receive_from_client, session, answer)
            except DecodeError as error:
                if session.remote_key not in self.cluster.dishonest_keys:
                    raise CheckError(f"{self.name} refused an honest witness: {error}") from error

    def receive_from_client(self, session, frame):
        if session not in self.sessions:
            return
        if isinstance(message := decode_union(frame, ClientMessage), WitnessAnswer):
            self._receive_answer(self.node, session, frame)
        else:
            self._handle_input(self.node.receive_from_client, session, message)

    def close_session(self, session):
        if session in self.sessions:
            del self.sessions[session]
            if self.node:
                self.node.clients.disconnect(session)

    # Scheduling.

    def queue_step(self, delay_ms=None):
        due_ms = self._scheduler.now_ms + (delay_ms or self.cluster.settings.step_delay_ms)
        if due_ms < self._step_due_ms:
            self._step_due_ms = due_ms
            self._scheduler.call_at(due_ms, self._step, due_ms)

    def _step(self, due_ms):
        if due_ms != self._step_due_ms:
            return
        self._step_due_ms = NEVER
        if self.node is None:
            return
        if due_ms < self.paused_until_ms:
            self.queue_step(self.paused_until_ms - due_ms + 1)
            return
        if not self.node.recovery.is_ready:
            self._close_sessions()
        elif self in self.cluster.votes.suspected_hosts and self in self.cluster.hosts:
            # The votes under a replaced validator's index include its successor's.
            self.cluster.votes.judge_rollback(self)
        wake_ms = self._call_node(self.step_node)
        if self.node is None:
            return
        if self.node.witnesses.known_epoch > self.committee.epoch:
            self._connect_committee()
        if self.is_honest:
            self.cluster.check_step(self)
        delay_ms = wake_ms - self.clock.get_monotonic_ms()
        self._consecutive_step_count = self._consecutive_step_count + 1 if delay_ms <= 0 else 0
        if self._consecutive_step_count > MAX_CONSECUTIVE_STEP_COUNT:
            raise CheckError(f"{self.name} steps in a busy loop")
        self.queue_step(max(delay_ms, 1.0) if delay_ms > 0 else None)

    def _connect_committee(self):
        self.committee, network = self.node.handovers.epochs.committee, self.cluster.network
        for peer, link in list(self.links.items()):
            if not self.accepts(link.hosts[link.hosts[0] is self]):
                del self.links[peer]
                self.disconnect_peer(peer)
                network.close(link)
        network.dial_peers(self)

    def _maintain_store(self, node, job=None):
        """A job runs one poll after it was taken, so that the node works in between as beside a thread."""
        if node is not self.node:
            return
        if job:
            self.cluster.coverage["maintenance_jobs"] += 1
            job.run()
            node.store.finish_maintenance_job(job)
        job = node.store.take_maintenance_job()
        self._scheduler.call_later(MAINTENANCE_POLL_MS, self._call_node, self._maintain_store, node, job)

    def create_node(self):
        cluster = self.cluster
        store = self.disk.open_store()
        cluster.ledger.watch_store(self, store)
        cluster.votes.watch_store(self, store)
        worker_count = 2 if cluster.settings.worker_delay_ms else 0
        nonce = cluster.random.randbytes(DIGEST_SIZE)
        lanes = STUB_LANES if cluster.settings.has_lanes and self.index % 2 else NO_LANES
        self.node = Node(
            cluster.genesis, self.index, self.key, store, self.clock, nonce, None, worker_count, lanes
        )
        self.node.loss_recovery.accepted_height = self.accepted_height
        if self.district_skew_ms is not None:
            self.node.clock.restore_skew(self.district_skew_ms)
        for record in store.recovered_records:
            self._check_output(record)

    def _record_shown_votes(self, message):
        if isinstance(message, Greeting):
            self.cluster.votes.record_shown_votes(self, message.votes)
        elif isinstance(message, WitnessAnswer | WitnessProof) and (proof := message.proof):
            # A hostile witness's forgery has another header.
            is_valid = proof.header.digest == proof.certificate.statement.block_digest
            self.cluster.votes.record_shown_votes(self, proof.certificate.get_votes() if is_valid else ())

    def _handle_input(self, handler, *arguments):
        self.queue_step()
        self._call_node(handler, *arguments)
        self._call_node(self.perform_effects)

    def _call_node(self, function, *arguments):
        try:
            return function(*arguments)
        except SimulatedCrash:
            self.cluster.coverage["crashes_between_writes"] += 1
            self.crash(loses_power=self.cluster.random.random() < 0.8)
            return None

    def _check_output(self, message):
        if isinstance(message, Vote) and self.is_honest:
            self.cluster.votes.check_vote(self, Vote(message.statement, message.signer, message.signature))

    def _close_sessions(self):
        for session in list(self.sessions):
            self.close_session(session)
