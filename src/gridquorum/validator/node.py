"""A validator without sockets or threads: messages, time and results of jobs go in, and Effects come out.

Handlers only record what arrived. All decisions are taken in step, which the caller runs after any input and
again at the time that it returns. After each call the caller takes the effects and performs them. The process
and the deterministic simulator drive the same class.
"""

from typing import NamedTuple

from gridquorum import market
from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import Block
from gridquorum.protocol.bulk_verification import NO_LANES, LaneFunction
from gridquorum.protocol.client_messages import ClientMessage, Submit, WitnessAnswer
from gridquorum.protocol.encoding import Digest, PublicKey
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import VoteEvidence
from gridquorum.protocol.votes import Certificate, Vote
from gridquorum.storage.store import Store
from gridquorum.validator import messages
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.catch_up.backfill import Backfill
from gridquorum.validator.catch_up.handovers import KnownHandovers
from gridquorum.validator.catch_up.serving import PeerService
from gridquorum.validator.catch_up.sync import CatchUp
from gridquorum.validator.chain import Chain
from gridquorum.validator.clients import ClientService
from gridquorum.validator.deferral import StepDeferral, StepKind
from gridquorum.validator.district_clock import DistrictClock
from gridquorum.validator.effects import Client, Effects, Job, JobKind, Outbox
from gridquorum.validator.execution import ExecutedBlock
from gridquorum.validator.executor import Executor
from gridquorum.validator.heartbeat import Heartbeat
from gridquorum.validator.intake import Intake
from gridquorum.validator.late_relays import LateRelays
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import PeerMessage
from gridquorum.validator.peers import STATUS_INTERVAL_MS, Peers
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.offloader import Offloader
from gridquorum.validator.signatures.prechecker import Prechecker
from gridquorum.validator.stages import Stage, StageTimes, Work
from gridquorum.validator.timer import Timer
from gridquorum.validator.upgrades.earlier_release import EarlierRelease
from gridquorum.validator.vote_log import VoteLog
from gridquorum.validator.vote_queue import VoteQueue
from gridquorum.validator.vote_tags import VoteTags
from gridquorum.validator.voting.deferred_conflicts import DeferredConflicts
from gridquorum.validator.voting.joint_recovery import JointRecovery
from gridquorum.validator.voting.leader_monitor import LeaderMonitor
from gridquorum.validator.voting.link_repair import LinkRepair
from gridquorum.validator.voting.loss_recovery import LossRecovery
from gridquorum.validator.voting.proposals import Proposer
from gridquorum.validator.voting.recovery import VoteRecovery, select_records
from gridquorum.validator.voting.speculation import Speculator
from gridquorum.validator.voting.voter import Voter
from gridquorum.validator.voting.witnesses import WitnessGate


class NodeStatus(NamedTuple):
    height: int
    view: int
    leader: int
    is_voting: bool
    is_serving: bool
    connected_peer_count: int
    # False while it lacks blocks that a peer may hold.
    has_history: bool


class Node:
    def __init__(
        self,
        genesis: Genesis,
        index: int,
        key: SigningKey,
        store: Store,
        clock: Clock,
        nonce: Digest,
        earlier: EarlierRelease | None = None,
        worker_count: int = 0,
        lanes: LaneFunction = NO_LANES,
    ) -> None:
        """The nonce must be fresh at every boot. With workers, the input's signatures are checked in jobs."""
        self.genesis = genesis
        self.index = index
        self.store = store
        self._outbox = outbox = Outbox()
        self.stage_times = StageTimes(clock)
        self._signatures = signatures = SignatureCache(genesis.fingerprint, len(genesis.sites), lanes)
        self.chain = chain = Chain(genesis, store, signatures, earlier)
        self.limits = limits = Limits(len(chain.tip.state.roster.sites), len(genesis.validators))
        self.committee = committee = chain.epochs.committee
        self.clock = DistrictClock(clock, committee)
        self.clock.record_block(chain.tip.context.time_ms)
        records = select_records(store, committee.epoch)
        self.simplex = simplex = Simplex(committee, index, key, chain.tip_id, records)
        self.pacemaker = pacemaker = Pacemaker(committee.max_faulty)
        self.peers = peers = Peers(committee, index)
        self.handovers = handovers = KnownHandovers(chain, store)
        self.recovery = recovery = VoteRecovery(simplex, index, key, chain, store, nonce)
        self.witnesses = witnesses = WitnessGate(
            nonce, simplex, chain, store, peers, handovers, recovery, outbox
        )
        self.joint_recovery = joint = JointRecovery(simplex, chain, peers, recovery, witnesses)
        self.loss_recovery = loss = LossRecovery(
            index, key, simplex, chain, peers, handovers, recovery, joint
        )
        self.relay = Relay(index, signatures, limits)
        self.roster = chain.tip.state.roster
        self._authenticator = authenticator = BatchAuthenticator(
            key, committee.district, self.roster.sites, signatures
        )
        signatures.set_site_count(len(self.roster.sites))
        self.offloader = (
            Offloader(signatures, authenticator, limits, worker_count, outbox) if worker_count else None
        )
        self.dissemination = dissemination = Dissemination(
            committee, index, limits, authenticator, outbox, lambda: simplex.finalized.view
        )
        self.executor = executor = Executor(simplex, chain, store, limits, self.stage_times, clock, outbox)
        self.proposer = Proposer(simplex, chain, dissemination, pacemaker, peers)
        self.voter = Voter(simplex, chain, executor, dissemination, pacemaker, limits)
        self._link_repair = LinkRepair(
            index, key, simplex, self.voter, dissemination, peers, pacemaker, outbox
        )
        self.leader_monitor = LeaderMonitor(
            index, simplex, chain, dissemination, peers, pacemaker, self.proposer
        )
        self._tags = tags = VoteTags(index, chain, authenticator.compute_tags, outbox)
        self.clients = ClientService(chain, store, self.relay, tags, outbox)
        self._late_relays = LateRelays(index, committee.size)
        self._intake = Intake(
            chain, self.relay, dissemination, self.clients, self.offloader, self.stage_times, clock
        )
        self.vote_log = VoteLog(simplex, store, self.stage_times, tags, outbox)
        self._heartbeat = Heartbeat(
            index, nonce, simplex, chain, store, peers, joint, loss, witnesses, pacemaker, self.clock, outbox
        )
        self._vote_queue = VoteQueue(simplex, lanes)
        self._deferral = StepDeferral(simplex, dissemination, self.voter)
        self._speculator = Speculator(simplex, chain, executor, dissemination)
        self._prechecker = Prechecker(
            signatures, limits, executor, self.stage_times, clock, outbox, worker_count > 0
        )
        self._peer_service = PeerService(simplex, chain, store, dissemination, limits, outbox)
        self.catch_up = CatchUp(
            nonce, simplex, chain, store, peers, witnesses, pacemaker, limits, outbox, self._commit
        )
        self.backfill = Backfill(nonce, committee, chain, store, peers, witnesses, limits, outbox)
        self._key = key
        self._clock = clock
        self._absence_cutoff_ms = float("-inf")
        self._complaint_terms, self._refused_view = range(0), 0
        self._term = simplex.term
        self._accused_validators: set[int] = set()
        self._deferred_conflicts = DeferredConflicts(peers, committee.quorum)
        dissemination.open_round(market.get_open_round(chain.tip.state), clock.get_monotonic_ms())

    @property
    def is_asking_witnesses(self) -> bool:
        """A successor asks before its chain has reached its seat, and a replaced validator never does."""
        card = self.handovers.epochs.committee.cards[self.index]
        return card.signing_key == self._key.public_key and not self.recovery.is_ready

    def get_status(self) -> NodeStatus:
        simplex, peer_count = self.simplex, len(self.peers.list_connected())
        is_serving, has_history = self.recovery.is_ready, not self.backfill.is_pending
        return NodeStatus(
            self.chain.height,
            simplex.view,
            simplex.leader,
            simplex.is_voting,
            is_serving,
            peer_count,
            has_history,
        )

    def may_admit(self, key: PublicKey) -> bool:
        """A laggard would give a site's agent and meter stale answers. Others may want its status."""
        roster = self.chain.tip.state.roster
        is_device = (site := roster.get_site(key)) is not None and key != roster.sites[site].owner_key
        return self.recovery.is_ready and (not is_device or self.catch_up.is_near_tip)

    def connect_peer(self, peer: int) -> None:
        self.peers.by_index[peer].is_connected = True
        self.peers.by_index[peer].heard_ms = now_ms = self._clock.get_monotonic_ms()
        self._heartbeat.greet(peer, now_ms)
        self.dissemination.resend(peer, self.simplex.leader)

    def disconnect_peer(self, peer: int) -> None:
        self.peers.by_index[peer].is_connected = False

    def receive_from_peer(self, peer: int, message: PeerMessage) -> None:
        """Raises DecodeError or VerificationError for a message that no honest validator sends."""
        self.peers.by_index[peer].heard_ms = now_ms = self._clock.get_monotonic_ms()
        self._deferral.record_message(message, now_ms)
        pool = self.dissemination.pool
        match message:
            case Vote():
                if message.signer == peer:
                    self.peers.record_vote(peer, message.statement)
                    self._late_relays.record_vote(peer, message.statement)
                    self._vote_queue.receive(self._tags.take_tags(message))
            case messages.BatchMessage():
                self._intake.receive_batch(peer, message)
                # The next step follows the input of all sockets, which can be a third of a full round.
                if self.offloader:
                    self._start_precheck(StepKind.IDLE)
            case Certificate() if self.loss_recovery.parent:
                self.simplex.add_notarization(message)
            case Certificate():
                self.catch_up.receive_certificate(peer, message)
                self._link_repair.receive_certificate(peer, message)
            case messages.Acknowledgement():
                pool.acknowledgements.add(peer, pool.select_unincluded(message.digests))
                self._link_repair.receive_acknowledgement(peer, message.digests, now_ms)
            case messages.BlockProposal():
                if self._link_repair.receive_proposal(peer, message, now_ms):
                    self.stage_times.mark(Stage.PROPOSAL)
                    self.voter.receive(message, now_ms)
                    self._speculator.receive(self.committee.get_leader(message.context.view), message)
            case messages.Status():
                self._record_status(peer, message, now_ms)
                self.clock.record_status(peer, message, self.peers.by_index[peer].round_trip_ms, now_ms)
                self.simplex.set_complaint(peer, message.complaint_terms)
                self.leader_monitor.record_voting_floor(peer, message.voting_floor, now_ms)
            case messages.Omission():
                digests = pool.select_unincluded(message.digests)
                self.dissemination.record_omissions(peer, digests, message.is_confirmed)
            case messages.Greeting():
                self.recovery.receive_greeting(peer, message)
            case messages.WitnessProof():
                self.witnesses.receive_proof(message.proof)
            case messages.SyncResponse():
                skipped_count = self.chain.height - self._intake.block_count
                self.catch_up.receive(peer, message)
                self.backfill.record_sync_response(peer, message, now_ms)
                if self.chain.height - self._intake.block_count > skipped_count:
                    self.relay.record_snapshot()
                    self.recovery.renew_nonce()
                self._follow_roster()
                self.recovery.check_votes()
            case messages.HistoryResponse():
                self.backfill.receive(peer, message)
            case _:
                is_served = self._peer_service.serve(peer, message, self._intake.get_tick(now_ms))
                if is_served and isinstance(message, messages.SyncRequest):
                    self.peers.by_index[peer].fetched_ms = now_ms

    def receive_from_client(self, client: Client, message: ClientMessage) -> None:
        """Unless get_status().is_serving holds, the caller passes on only a WitnessAnswer."""
        self._deferral.record_message(message, now_ms := self._clock.get_monotonic_ms())
        if isinstance(message, WitnessAnswer):
            try:
                self.witnesses.receive_answer(client.remote_key, message, now_ms)
            except VerificationError as error:
                raise DecodeError(f"no correct witness gives this answer: {error}") from error
            return
        self.clients.receive(client, message)
        # A client that has connected since the latest request must not wait for the next.
        if self.witnesses.is_asking_for_peers(now_ms):
            self.clients.ask_witness(client, self.witnesses.create_request(), now_ms)
        if isinstance(message, Submit):
            self._intake.receive_entry(client, message)

    def finish_job(self, job: Job, result: object) -> None:
        job.finish(result)
        is_routine = not self.vote_log.has_unsynced_votes and self.simplex.term == self._term
        self._deferral.record_input(is_routine, self._clock.get_monotonic_ms())

    def step(self) -> float:
        """Act on all input so far, and return the monotonic time in ms at which to be called again."""
        queue, collection = self._vote_queue, self.dissemination.collection
        is_own_vote_due = bool(
            queue and collection and not collection.missing_sites and self.voter.is_undecided
        )
        queue.count_due_votes(is_own_vote_due)
        if self.offloader:
            self.offloader.start_jobs()
        timer = Timer(self.clock)
        kind = self._deferral.choose_step(timer)
        if kind is StepKind.FULL:
            if not is_own_vote_due:
                queue.count_all_votes()
            self._take_full_step(timer)
            self._deferral.record_step(kind, timer)
        elif kind is StepKind.ADVANCE or self._publish_batch(timer):
            height = self.chain.height
            self._advance_block(timer)
            self._log_output(timer)
            # A certificate that has allowed nothing may need a fetch.
            if self.chain.height > height or not (self._outbox.has_effects or self.voter.is_undecided):
                timer.request_wake(timer.now_ms)
            self._deferral.record_step(kind, timer)
        self._start_precheck(kind)
        is_awaited = queue and (is_own_vote_due or self.voter.is_undecided)
        if not is_awaited or self.executor.is_busy or self.vote_log.is_syncing:
            return timer.wake_ms
        # No job leads to the own vote, which may depend on the others'.
        queue.count_all_votes()
        return timer.now_ms

    def take_effects(self) -> Effects | None:
        return self._outbox.take_effects()

    def _record_status(self, peer: int, status: messages.Status, now_ms: float) -> None:
        """Send the proof that it shows the peer to lack, unless that peer floods statuses."""
        is_spaced = now_ms - self.peers.by_index[peer].status_ms >= STATUS_INTERVAL_MS / 2
        self.peers.record_status(peer, status, now_ms)
        if is_spaced:
            self.witnesses.inform_peer(peer)
            for message in self.loss_recovery.list_lacking_messages(status):
                self._outbox.send(peer, message)

    def _advance_block(self, timer: Timer) -> None:
        if self.dissemination.has_fetched_batches:
            self.dissemination.add_fetched(timer.now_ms)
            self.stage_times.record_work(Work.FETCH, timer.now_ms)
        # Before the block is certified, which ends its view.
        self.voter.vote(timer)
        self._follow_certificates()
        if self.simplex.term != self._term:
            self._start_term(timer)
        if entry := self.recovery.take_rejoin_entry(timer):
            self._intake.submit_own_entry(entry)
        self._publish_batch(timer)
        if self.recovery.is_ready:
            self.dissemination.acknowledge(self.simplex.leader, timer)
        if self.simplex.leader == self.index:
            self._lead(timer)
        self._link_repair.step(timer)
        has_executed = self._execute(timer)
        self.voter.vote(timer)
        if has_executed:
            position = (self.simplex.view, self.chain.height)
            # If a quorum was faster, both votes share one sync, and one write to each peer.
            self._follow_certificates()
            if self.voter.is_undecided or position != (self.simplex.view, self.chain.height):
                timer.request_wake(timer.now_ms)
        if self.dissemination.has_fetched_batches:
            timer.request_wake(timer.now_ms)

    def _publish_batch(self, timer: Timer) -> bool:
        is_published = self._intake.publish_batch(self.simplex.finalized.view, timer)
        # In a bare quorum, the loss of a needless status would delay the votes behind it.
        if is_published and self.pacemaker.is_quorum_bare:
            self._heartbeat.record_broadcast(timer.now_ms)
        return is_published

    def _take_full_step(self, timer: Timer) -> None:
        self._follow_roster()
        self._follow_recovery(timer)
        self.witnesses.step(timer)
        if request := self.witnesses.take_request_for_peers(timer):
            self.clients.ask_witnesses(request, timer.now_ms)
        self.pacemaker.max_wait_ms = self.limits.max_wait_ms
        self.leader_monitor.detect_down_peers(timer)
        self._advance_block(timer)
        # A complaint waits for the vote on the block that is being executed.
        if not self.executor.is_busy:
            self._update_complaint(timer)
        self._heartbeat.step(self._complaint_terms, self._refused_view, timer)
        self._log_output(timer)
        if self.dissemination.has_fetched_batches:
            return
        # What seems to be lacking may be the result of a running job.
        if not (self.executor.is_busy or self.vote_log.is_syncing):
            self.catch_up.step(self.voter.is_lacking_ancestry, self.voter.has_proposal, timer)
        self.backfill.step(self.catch_up.awaited_peer, self.dissemination.collection is not None, timer)
        self.clients.step(self.peers.find_failing_relays(self._absence_cutoff_ms), timer)

    def _follow_recovery(self, timer: Timer) -> None:
        if self.store.has_adopted_blocks:
            self.store.has_adopted_blocks, self.chain.is_replay_deferred = False, True
        for proof in self.handovers.list_later_proofs():
            if proof.header.recovery and self.chain.resolve(proof.header.context.parent_digest):
                self.chain.add_block(Block(proof.header, ()))
                self._commit(proof.certificate)
        if signed := self.loss_recovery.step():
            self.witnesses.receive_proof(signed)
            timer.request_wake(timer.now_ms)

    def _follow_certificates(self) -> None:
        simplex = self.simplex
        if simplex.finalization and simplex.finalized.view > self.chain.tip.context.view:
            self._commit(simplex.finalization)
        # A validator that was busy for two rounds can execute the second proposal only on the first block.
        for finalization in simplex.earlier_finalizations:
            if (statement := finalization.statement).view <= self.chain.tip.context.view:
                break
            if self.chain.resolve(statement.block_digest):
                self._commit(finalization)
                break
        for view in sorted(simplex.notarizations):
            block = simplex.get_notarized(view)
            if block and view >= simplex.view and (executed := self.chain.resolve(block.digest)):
                self.stage_times.mark(Stage.NOTARIZATION)
                self.chain.append_to_log(block.digest)
                simplex.certify(block)
                if self.chain.is_early(block.digest):
                    self._open_early_round(executed, simplex.notarizations[view])

    def _open_early_round(self, executed: ExecutedBlock, notarization: Certificate) -> None:
        now_ms = self._clock.get_monotonic_ms()
        self.clients.announce_early(executed, notarization, self._find_absent_relays(), now_ms)
        self.dissemination.open_early_round(market.get_open_round(executed.state), now_ms)

    def _find_absent_relays(self) -> frozenset[int]:
        """A relay that has sent nothing during the round that now ends will not serve the next one."""
        if collection := self.dissemination.collection:
            self._absence_cutoff_ms = collection.opened_ms
        return self.peers.find_failing_relays(self._absence_cutoff_ms)

    def _commit(self, finalization: Certificate) -> None:
        self._outbox.free_later(self.chain.tip)
        blocks = self.chain.commit(finalization)
        self.simplex.discard_superseded_notarizations(self.chain.tip.context.view)
        self.clock.record_block(self.chain.tip.context.time_ms)
        now_ms = self._clock.get_monotonic_ms()
        self._follow_roster()
        if blocks:
            standby_delay_ms = self._get_standby_delay_ms()
            self.clients.announce(blocks, finalization, self._find_absent_relays(), now_ms, standby_delay_ms)
            if self.offloader:
                late_relays = self._late_relays.find_late_relays(finalization.statement.view)
                self.clients.serve_late_relays_sites(blocks[-1], finalization, late_relays)
            self.pacemaker.promptness.precheck_ms = self.stage_times.precheck_ms
            work_ms = self.stage_times.finish_block(blocks[-1].context.closes_round)
            self.leader_monitor.record_blocks(
                [executed.proposed_block for executed in blocks], work_ms, now_ms
            )
            for first, second in self._deferred_conflicts.take_unexplained_votes(self.store.voting_floor):
                self._submit_evidence(first, second)
        if any(executed.documents for executed in blocks):
            # A city's rows or bills take longer to write than to send.
            self._outbox.start_job(JobKind.WRITE, self.store.write_documents, lambda _: None)
        for executed in blocks:
            self._intake.block_count += 1
            context, batches = executed.context, executed.proposed_block.batches
            # A term's first block is empty if its parent was not finalized.
            is_leaders_choice = context.view >= self.committee.get_term_start(self._term) + (not batches)
            self.dissemination.pool.remove_proposed(executed.unfiltered_batches or ())
            self.dissemination.record_block(executed.block.batches, is_leaders_choice, context.view)
            self.relay.record_block(executed.block, self.dissemination.pool.batches)
            self.proposer.record_block(context)
            self.recovery.record_block(executed.block, finalization)
        self.dissemination.open_round(market.get_open_round(self.chain.tip.state), now_ms)

    def _get_standby_delay_ms(self) -> float:
        """In a bare quorum a binding row's second copy leaves before a lost first one is retransmitted."""
        schedule, delay_ms = self.chain.tip.header.outcome.schedule, self.pacemaker.peak_allowance_ms
        if schedule is None or schedule.binding_interval is None:
            return delay_ms
        return min(delay_ms, max(self.pacemaker.repair_delay_ms, self.peers.max_busy_ms))

    def _follow_roster(self) -> None:
        if self.roster is self.chain.tip.state.roster:
            return
        self.roster = self.chain.tip.state.roster
        self.limits.set_site_count(len(self.roster.sites))
        self.dissemination.update_charges()
        self._signatures.set_site_count(len(self.roster.sites))
        self._authenticator.set_sites(self.roster.sites)
        self.clients.unsubscribe_revoked()
        if self.roster.committee.epoch != self.committee.epoch:
            self.committee = self.roster.committee
            self.simplex.start_epoch(self.committee, self.chain.tip_id)
            self.voter.start_epoch()
            self._accused_validators.clear()
            open_round = market.get_open_round(self.chain.tip.state)
            self.dissemination.open_round(open_round, self._clock.get_monotonic_ms())
        self.recovery.check_votes()

    def _start_term(self, timer: Timer) -> None:
        previous_leader = self.committee.get_leader(self.committee.get_term_start(self._term))
        self.pacemaker.end_term(previous_leader, timer.now_ms)
        self._term = self.simplex.term
        self.dissemination.start_term()
        self.voter.start_term()
        self.proposer.term_start_ms = timer.now_ms
        self.chain.discard_abandoned(self.loss_recovery.get_notarizations())

    def _lead(self, timer: Timer) -> None:
        self.dissemination.fetch_omitted(self.pacemaker.timeout_ms / 2, timer)
        if proposal := self.proposer.create_proposal(timer):
            proposal = self._link_repair.sign_proposal(proposal)
            self._outbox.broadcast(proposal)
            self.stage_times.mark(Stage.PROPOSAL)
            self.voter.receive(proposal, timer.now_ms)

    def _execute(self, timer: Timer) -> bool:
        """Return whether a proposal's result has become available without a job."""
        if (collection := self.dissemination.collection) and not collection.missing_sites:
            self.stage_times.mark(Stage.COLLECTION)
        self.voter.check_proposal_age(timer)
        if self.executor.is_busy:
            return False
        if self.voter.execute_next(timer):
            # The own wait for bids must not count against the leader.
            if not self.voter.is_awaiting_bids(timer):
                self.pacemaker.expect_block(timer.now_ms)
            return not self.executor.is_busy
        # A prediction would do the same checks, but keep the leader from proposing meanwhile.
        if not self._prechecker.has_work(collection):
            self._speculator.execute_prediction(timer.time_ms)
        return False

    def _start_precheck(self, kind: StepKind) -> None:
        """Without workers a job would delay a vote, or the commit of the block that has opened the round."""
        collection = self.dissemination.collection
        if self.offloader:
            collection = self.dissemination.early_collection or collection
        while collection and self._prechecker.is_job_due(collection, kind is StepKind.FULL):
            may_execute = self.voter.has_proposal and not self._link_repair.is_fetching
            if not self.offloader and (self.vote_log.is_syncing or may_execute):
                return
            self._prechecker.start_job(collection)

    def _log_output(self, timer: Timer) -> None:
        output = self.simplex.take_output()
        if output.votes:
            self._heartbeat.record_broadcast(timer.now_ms)
        for certificate in output.certificates:
            self._link_repair.forward_certificate(certificate, timer.now_ms)
        self.vote_log.append_output(output, self._clock.get_monotonic_ms())
        for first, second in output.conflicts:
            self._accuse(first, second)
            timer.request_wake(timer.now_ms)

    def _accuse(self, first: Vote, second: Vote) -> None:
        if first.signer == self.simplex.leader:
            self.voter.faulty_term = self.simplex.term
        if not self._deferred_conflicts.try_defer_votes(first, second, self._clock.get_monotonic_ms()):
            self._submit_evidence(first, second)

    def _submit_evidence(self, first: Vote, second: Vote) -> None:
        if first.signer not in self._accused_validators:
            self._accused_validators.add(first.signer)
            self._intake.submit_own_entry(
                sign_entry(VoteEvidence(first, second), self._key, self.committee.district)
            )

    def _update_complaint(self, timer: Timer) -> None:
        self.pacemaker.record_pending_work(self.stage_times.work_ms)
        self._complaint_terms = self.leader_monitor.find_complaint_terms(
            self.voter.faulty_term, self.store.voting_floor, timer
        )
        self._refused_view = self.simplex.view if self.voter.has_stale_proposal(timer) else 0
        refusers = self.peers.find_refusers(self.simplex.view)
        is_stale = self._refused_view or self.voter.is_quorum_unreachable(
            refusers, self.peers.down_indexes, timer
        )
        if self.joint_recovery.step() or (is_stale and not self._complaint_terms):
            self._complaint_terms = range(self.simplex.term, self.simplex.term + 1)
        self.simplex.set_complaint(self.index, self._complaint_terms)
