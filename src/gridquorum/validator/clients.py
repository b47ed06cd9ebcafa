"""Serves clients: takes their entries, pushes finalized results and early requests, and answers reads."""

from collections.abc import Iterator, Sequence, Set
from math import inf
from typing import Final

from gridquorum import market
from gridquorum.protocol.access import find_own_site
from gridquorum.protocol.client_messages import (
    WITNESS_REQUEST_INTERVAL_MS,
    BranchCheck,
    ClientMessage,
    Discard,
    Read,
    Receipt,
    Refusal,
    RowRequest,
    Subscribe,
    WitnessRequest,
)
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT, Certificate
from gridquorum.storage.store import Store
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Client, Outbox
from gridquorum.validator.execution import ExecutedBlock
from gridquorum.validator.reads import CACHED_DOCUMENT_COUNT, DocumentCache, answer_read
from gridquorum.validator.sessions import SessionTable
from gridquorum.validator.timer import Timer
from gridquorum.validator.updates import Session, UpdateBuilder
from gridquorum.validator.vote_tags import VoteTags

# Ranking all sessions takes milliseconds in a large district, and a faulty peer can go down at any rate.
MIN_RANKING_INTERVAL_MS: Final = 50.0
RANKING_INTERVAL_MS_PER_SESSION: Final = 0.02
# Only the first standby sends each row, or serves a site after one missed round: f more updates would
# amplify an overload.
FIRST_STANDBY_RANK: Final = 1
# A standby gives a site's relay this many times longer to deliver a schedule that does not bind yet.
UNBOUND_SCHEDULE_DELAY_FACTOR: Final = 4
# A third of the sites can ask a standby for their rows, which must not keep it from the next block.
MAX_STANDBY_ROWS_PER_STEP: Final = 256
# A site that has missed more rounds than it takes to change relay is silent, and gets fewer updates.
FAILOVER_ROUND_COUNT: Final = 16
SILENT_SITE_UPDATE_SPACING: Final = 4


def _find_unserved_sites(executed: ExecutedBlock) -> dict[int, float]:
    """Return the sites whose relay may be withholding the requests, with the highest rank that steps in."""
    return {
        site: FIRST_STANDBY_RANK if missed_count == 1 else inf
        for site, missed_count in market.get_missed_round_counts(executed.state).items()
        if missed_count <= FAILOVER_ROUND_COUNT or missed_count % SILENT_SITE_UPDATE_SPACING == 0
    }


def _compute_rank(subscription: Subscribe | None, down_validators: Set[int]) -> int:
    if subscription is None or subscription.is_relay:
        return 0
    preferred = subscription.preferred_validators
    return len(set(preferred) - down_validators) if preferred else MAX_VALIDATOR_COUNT


def _is_row_due(session: Session, state: market.State) -> bool:
    """A site whose bid is in the schedule knows of that solve, and can ask. A held one may not."""
    schedule, site = state.schedule, session.subscription.site if session.subscription else None
    if schedule is None or site is None or not session.lacks_schedule(schedule.reference):
        return False
    is_expected = session.rank <= FIRST_STANDBY_RANK or session.requested_solve == schedule.plan.solve
    return is_expected or (site < len(schedule.plan.rounds) and not schedule.plan.rounds[site])


def _has_schedule_news(executed: ExecutedBlock) -> bool:
    """One block publishes a schedule, and the next one says from which interval it binds."""
    schedule = executed.header.outcome.schedule
    return schedule is not None and executed.context.height - schedule.height <= 1


class ClientService:
    def __init__(self, chain: Chain, store: Store, relay: Relay, tags: VoteTags, outbox: Outbox) -> None:
        self._chain = chain
        self._store = store
        self._outbox = outbox
        self._sessions = SessionTable(relay.sites)
        self._updates = UpdateBuilder(chain, store, tags)
        self._documents = DocumentCache(CACHED_DOCUMENT_COUNT)
        self._standby_deadline_ms: float | None = None
        # Those that may still lack the row of the latest schedule.
        self._unchecked_clients: list[Client] = []
        self._down_validators: Set[int] = frozenset()
        self._next_ranking_ms = -inf

    def receive(self, client: Client, message: ClientMessage) -> None:
        """Raises DecodeError for a message that no correct client sends."""
        state, session = self._chain.tip.state, self._sessions[client]
        session.has_only_read &= isinstance(message, Read)
        match message:
            case Subscribe():
                # Not the site's meter: a request reveals the site's previous bid.
                if message.site not in (None, find_own_site(client.remote_key, state.roster.members)):
                    raise DecodeError(f"the connection's key does not belong to site {message.site}")
                is_first = session.subscription is None
                # The site may have been unable to verify the latest early request.
                session.early_view = 0
                self._set_subscription(client, message)
                if is_first or session.rank == 0:
                    self._push_tip([client])
            case RowRequest():
                session.requested_solve, schedule = message.solve, self._chain.tip.header.outcome.schedule
                if schedule and schedule.solve >= message.solve and session.lacks_schedule(schedule):
                    self._push_tip([client])
            case BranchCheck():
                session.unchecked_height = message.height
                self._answer_branch_check(client)
            case Read():
                self._outbox.send_to_client(
                    client,
                    answer_read(message, client.remote_key, self._store, state.roster, self._documents),
                )

    def ask_witnesses(self, request: WitnessRequest, now_ms: float) -> None:
        for client in self._sessions:
            self.ask_witness(client, request, now_ms)

    def ask_witness(self, client: Client, request: WitnessRequest, now_ms: float) -> None:
        session = self._sessions[client]
        if not session.has_only_read and now_ms >= session.next_witness_request_ms:
            session.next_witness_request_ms = now_ms + WITNESS_REQUEST_INTERVAL_MS
            self._outbox.send_to_client(client, request)

    def refuse_entry(self, client: Client, digest: Digest) -> None:
        self._outbox.send_to_client(client, Refusal(digest, "this key has submitted too many entries; retry"))

    def await_receipt(self, client: Client, digest: Digest) -> None:
        self._sessions.await_receipt(client, digest)

    def disconnect(self, client: Client) -> None:
        self._sessions.close_session(client)

    def has_site_subscription(self, client: Client) -> bool:
        session = self._sessions.get(client)
        return bool(session and session.subscription and session.subscription.site is not None)

    def suspend_updates(self, client: Client) -> None:
        """Blocks then cost nothing for this client, which still gets its receipts."""
        self._sessions.set_suspended(client, True)

    def resume_updates(self, client: Client) -> bool:
        """Return whether `client` was suspended. It then gets the latest update."""
        if is_suspended := client in self._sessions.suspended:
            self._sessions.set_suspended(client, False)
            self._push_tip([client])
        return is_suspended

    def unsubscribe_revoked(self) -> None:
        """Call before announcing a new roster. A revoked key still gets the receipts of that block."""
        for client in self._sessions:
            if not self._chain.tip.state.is_client(client.remote_key):
                self._set_subscription(client, None)

    def announce(
        self,
        blocks: Sequence[ExecutedBlock],
        finalization: Certificate,
        down_validators: Set[int],
        now_ms: float,
        standby_delay_ms: float,
    ) -> None:
        """Push newly finalized blocks. A site's relay gets `standby_delay_ms` to deliver a schedule."""
        self._rank_sessions(down_validators, now_ms)
        for index, executed in enumerate(blocks if self._sessions else ()):
            proof = Proof(tuple(descendant.header for descendant in blocks[index:]), finalization)
            self._announce_block(executed, proof)
            # The block that binds a schedule follows at once, and one update then serves for both.
            if (schedule := executed.header.outcome.schedule) and _has_schedule_news(executed):
                factor = 1 if schedule.binding_interval is not None else UNBOUND_SCHEDULE_DELAY_FACTOR
                self._standby_deadline_ms = now_ms + factor * standby_delay_ms

    def serve_late_relays_sites(
        self, executed: ExecutedBlock, finalization: Certificate, relays: Set[int]
    ) -> None:
        """Call after `announce`, with its last block; see late_relays.py."""
        asked_sites, proof = market.get_asked_sites(executed.state), Proof((executed.header,), finalization)
        schedule = executed.header.outcome.schedule if _has_schedule_news(executed) else None
        for client, session in self._sessions.list_standbys(FIRST_STANDBY_RANK) if relays else ():
            if (
                not (subscription := session.subscription)
                or subscription.preferred_validators[0] not in relays
            ):
                continue
            is_served = session.rank == 0 or session.header is executed.header
            is_asked = subscription.site is not None and subscription.site in asked_sites
            if not is_served and (is_asked or session.lacks_schedule(schedule)):
                self._push(client, executed, proof, ())

    def announce_early(
        self, executed: ExecutedBlock, notarization: Certificate, down_validators: Set[int], now_ms: float
    ) -> None:
        """Push the requests of a notarized early block."""
        self._rank_sessions(down_validators, now_ms)
        for client, session, is_due in self._iterate_receivers(executed):
            is_sent = is_due and client not in self._sessions.suspended
            if is_sent and (early := self._updates.build_early_request(session, executed, notarization)):
                self._outbox.send_to_client(client, early)

    def step(self, down_validators: Set[int], timer: Timer) -> None:
        if down_validators != self._down_validators and timer.has_passed(self._next_ranking_ms):
            tip, clients = self._chain.tip, self._rank_sessions(down_validators, timer.now_ms)
            if clients and self._chain.height and (tip.header.outcome.open_solve or _has_schedule_news(tip)):
                self._push_tip(clients)
        if self._standby_deadline_ms is not None and timer.has_passed(self._standby_deadline_ms):
            self._standby_deadline_ms, state = None, self._chain.tip.state
            self._unchecked_clients = [
                key for key, item in self._sessions.items() if _is_row_due(item, state)
            ]
        if self._unchecked_clients:
            self._push_missing_rows()
            timer.request_wake(timer.now_ms)

    def _push_missing_rows(self) -> None:
        schedule, sessions = self._chain.tip.header.outcome.schedule, self._sessions
        clients = self._unchecked_clients[-MAX_STANDBY_ROWS_PER_STEP:]
        del self._unchecked_clients[-MAX_STANDBY_ROWS_PER_STEP:]
        self._push_tip(
            [item for item in clients if item in sessions and sessions[item].lacks_schedule(schedule)]
        )

    def _rank_sessions(self, down_validators: Set[int], now_ms: float) -> list[Client]:
        """Return the clients for which this validator starts to act as the relay."""
        if down_validators == self._down_validators or now_ms < self._next_ranking_ms:
            return []
        # Any other session is behind the first standby before and after, and nothing tells those ranks apart.
        max_count = max(len(down_validators), len(self._down_validators)) + FIRST_STANDBY_RANK
        changed, self._down_validators = down_validators ^ self._down_validators, down_validators
        self._next_ranking_ms = (
            now_ms + MIN_RANKING_INTERVAL_MS + RANKING_INTERVAL_MS_PER_SESSION * len(self._sessions)
        )
        clients = []
        for client, session in self._sessions.list_standbys(max_count):
            subscription = session.subscription
            if subscription is None or changed.isdisjoint(subscription.preferred_validators):
                continue
            rank = _compute_rank(subscription, down_validators)
            if rank and session.rank:
                session.rank = rank  # The table's indexes only tell rank 0 from the others.
            elif rank != session.rank:
                self._sessions.set_subscription(client, subscription, rank)
                clients += [client] * (rank == 0)
        return clients

    def _announce_block(self, executed: ExecutedBlock, proof: Proof) -> None:
        for client, session, is_due in self._iterate_receivers(executed):
            receipts = session.take_receipts(executed.block) if session.awaited_digests else ()
            if receipts or (is_due and session.early_view != executed.context.view):
                self._push(client, executed, proof, receipts)
            for digest in session.awaited_digests if executed.requestable_digests else ():
                if digest in executed.requestable_digests:
                    self._outbox.send_to_client(client, Discard(digest, executed.context.height))

    def _iterate_receivers(self, executed: ExecutedBlock) -> Iterator[tuple[Client, Session, bool]]:
        """Yield the sessions that may await a receipt, and whether each gets this block without one."""
        outcome, closes_round = executed.header.outcome, executed.context.closes_round
        is_news = outcome.solve_end is not None or _has_schedule_news(executed)
        asked_sites = market.get_asked_sites(executed.state)
        unserved_sites = _find_unserved_sites(executed) if closes_round else {}
        for client, session in self._sessions.select_receivers(unserved_sites).items():
            subscription = session.subscription
            is_due = subscription is not None and (
                (is_news or subscription.site is None or subscription.site in asked_sites)
                if session.rank == 0
                else subscription.site is not None
                and session.rank <= unserved_sites.get(subscription.site, 0)
            )
            yield client, session, is_due

    def _push_tip(self, clients: Sequence[Client]) -> None:
        if clients and self._chain.height and (proof := self._store.read_proof(self._chain.height)):
            for client in clients:
                self._push(client, self._chain.tip, proof, ())

    def _push(
        self, client: Client, executed: ExecutedBlock, proof: Proof, receipts: tuple[Receipt, ...]
    ) -> None:
        if client in self._sessions.suspended and not receipts:
            return
        self._answer_branch_check(client)
        if update := self._updates.build_update(self._sessions[client], executed, proof, receipts):
            self._outbox.send_to_client(client, update)

    def _answer_branch_check(self, client: Client) -> None:
        if update := self._updates.answer_branch_check(self._sessions[client]):
            self._outbox.send_to_client(client, update)

    def _set_subscription(self, client: Client, subscription: Subscribe | None) -> None:
        rank = _compute_rank(subscription, self._down_validators)
        self._sessions.set_subscription(client, subscription, rank)
