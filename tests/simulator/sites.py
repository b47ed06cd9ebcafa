"""Sites with a quadratic cost, whose local step is one line, and their meters. They trust only quorums."""

from collections import deque
from functools import lru_cache

import numpy as np

from gridquorum.client.notarizations import InvalidTagsError, NotarizedHeaders
from gridquorum.client.open_round import OpenRoundTracker
from gridquorum.client.verifier import Verifier
from gridquorum.protocol.authenticators import MacKey, create_authenticator
from gridquorum.protocol.client_messages import (
    Discard,
    EarlyRequest,
    Query,
    Read,
    ReadResult,
    ServerMessage,
    Submit,
    Subscribe,
    Update,
    WitnessRequest,
)
from gridquorum.protocol.encoding import (
    ZERO_DIGEST,
    decode,
    decode_union,
    decode_vector32,
    decode_vector64,
    encode,
    encode_vector32,
)
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.outcome import Request
from gridquorum.protocol.payloads import Bid, Reading, ResendRequest
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import PRICE_SCALE
from tests.simulator.checkers import CheckError
from tests.simulator.district import CONNECTION_LIMIT_W, get_key

POLL_INTERVAL_MS = 250.0
SILENCE_TIMEOUT_MS = 1000.0
READING_PROBABILITY = 0.1
READ_PROBABILITY = 0.1
RESENT_READING_COUNT = 32
# The site's marginal cost changes by 1 currency/kWh over this many W.
FLEXIBILITY_W = 1e6
REFERENCE_PRICES = np.array([[0.15], [0.05]])


def solve_local_step(draw_w, request, prices):
    step_w = np.maximum(decode_steps(request.step_bits), 1)
    price_excess = decode_vector64(prices) / PRICE_SCALE - REFERENCE_PRICES
    pull = draw_w / FLEXIBILITY_W + decode_vector32(request.reference_w) / step_w - price_excess
    power_w = np.rint(pull / (1 / FLEXIBILITY_W + 1 / step_w))
    return encode_vector32(power_w.clip(-CONNECTION_LIMIT_W, CONNECTION_LIMIT_W))


@lru_cache(maxsize=64)
def derive_mac_keys(key, committee):
    return [MacKey(key, card.signing_key, committee.district) for card in committee.cards]


class Session:
    """An ordered connection from a site to one validator."""

    def __init__(self, site, host):
        self.remote_key = site.key.public_key
        self.host = host
        self.client = site
        self.is_cut = False
        self._arrival_ms = 0.0

    @property
    def is_open(self):
        return self in self.host.sessions

    def send_to_validator(self, message):
        self.deliver(self.host.receive_from_client, encode(message))

    def send_to_client(self, frame):
        self.deliver(self.client.receive, frame)

    def deliver(self, receive, frame):
        if self.is_cut:
            return
        cluster = self.host.cluster
        arrival_ms = cluster.scheduler.now_ms + cluster.network.draw_latency_ms()
        self._arrival_ms = max(self._arrival_ms, arrival_ms, self.host.paused_until_ms)
        cluster.scheduler.call_at(self._arrival_ms, receive, self, frame)


class Site:
    def __init__(self, cluster, index):
        self.index = index
        self.key = get_key("site", index)
        self.mac_keys = derive_mac_keys(self.key, cluster.committee)
        self.unreceipted_reading = None
        self.receipted_reading_count = 0
        # The relay, then f standbys.
        self.sessions = []
        self.epochs = Epochs.from_genesis(cluster.genesis)
        self.witness = Verifier(cluster.genesis)
        self.witness.is_persistent = True
        self._cluster = cluster
        self._next_host_index = index
        self._draw_w = 10_000 * index - 20_000
        self._open_round, self._notarized_headers = OpenRoundTracker(), NotarizedHeaders()
        self._answered_request_ids = set()
        self._signed_voters = ()
        self._bid = None
        self._reading = None
        self._recent_readings = deque(maxlen=RESENT_READING_COUNT)
        self._height = 0
        self._progress_ms = self._reading_ms = 0.0
        cluster.scheduler.call_later(POLL_INTERVAL_MS * cluster.random.random(), self._poll)

    def receive(self, session, frame):
        message = decode_union(frame, ServerMessage)
        if isinstance(message, EarlyRequest):
            self._receive_early_request(session, message)
        if isinstance(message, WitnessRequest) and (answer := self.answer_witness_request(message)):
            session.send_to_validator(answer)
        if isinstance(message, Discard):
            self._request_resend(session, message)
        if not isinstance(message, Update | ReadResult):
            return
        cluster = self._cluster
        self.epochs = self.epochs.follow_handovers(message.handovers)
        header = self.epochs.verify_proof(message.proof)
        cluster.ledger.check_header(header, f"site {self.index}")
        self.witness.follow_handovers(message.handovers)
        if self.witness.discarded_height is not None:
            # As after the restart of an agent.
            self._height, self.witness.discarded_height = 0, None
            self._open_round, self._notarized_headers = OpenRoundTracker(), NotarizedHeaders()
        self.witness.keep_proof(message.proof)
        if isinstance(message, ReadResult):
            return
        for receipt in message.receipts:
            self._record_receipt(receipt, header)
        if header.context.height > self._height:
            self._height, self._progress_ms = header.context.height, cluster.scheduler.now_ms
            self._open_round.record_finalized(header)
        if message.request:
            self._answer_request(header, message.request, is_early=False)

    def answer_witness_request(self, request):
        return self.witness.answer_witness_request(request)

    def submit_entry(self, entry, sessions):
        authenticator = create_authenticator(self.mac_keys if entry is self._bid else (), entry.digest)
        for session in sessions:
            session.send_to_validator(Submit(entry.data, authenticator))

    def _request_resend(self, session, discard):
        if (entry := self.unreceipted_reading) and entry.digest == discard.entry_digest:
            self._cluster.coverage["resend_requests"] += 1
            request = ResendRequest(discard.height, entry.digest)
            data = sign_entry(request, self.key, self._cluster.committee.district).data
            session.send_to_validator(Submit(data, needs_receipt=False))
            self.submit_entry(entry, [session])

    def _receive_early_request(self, session, early):
        committee = self.epochs.committee
        if early.header.context.epoch != committee.epoch:
            return
        try:
            header = self._notarized_headers.verify_header(
                early, committee, derive_mac_keys(self.key, committee)
            )
        except InvalidTagsError as error:
            self._cluster.coverage["invalid_vote_tags"] += 1
            self._signed_voters = tuple({*self._signed_voters, *error.signers})
            self._subscribe(session, session in self.sessions[:1])
            return
        except VerificationError as error:
            if session.host.is_honest:
                raise CheckError(f"{session.host.name} sent an invalid early request: {error}") from error
            return
        if header.context.height > self._height:
            self._progress_ms = self._cluster.scheduler.now_ms
        if self._open_round.is_acceptable(header):
            self._open_round.record_early(header)
        self._answer_request(header, early.request, is_early=True)

    def _answer_request(self, header, inclusion, is_early):
        solve, answered_ids = header.outcome.open_solve, self._answered_request_ids
        if solve.request_id != self._open_round.request_id or solve.request_id in answered_ids:
            return
        if not inclusion.proves(solve.requests_root):
            raise CheckError(f"site {self.index} got a request that the header does not commit to")
        answered_ids.add(solve.request_id)
        request = decode(inclusion.leaf, Request)
        power_w = solve_local_step(self._draw_w, request, header.outcome.prices)
        view = solve.view if is_early or self.index % 3 < 2 else 0
        bid = Bid(self.index, solve.solve, solve.round, power_w, view=view)
        self._bid = sign_entry(bid, self.key, self._cluster.committee.district)
        self._cluster.bids.check_bid(self._bid, header)
        is_unheard = request.last_settled_round < bid.round - 3
        if is_unheard:
            self._change_relay()
        self.submit_entry(self._bid, self.sessions if is_unheard else self.sessions[:1])

    def _record_receipt(self, receipt, header):
        if not receipt.path.proves(receipt.entry_digest, header.entries_root):
            raise CheckError(f"site {self.index} got a receipt that the header does not commit to")
        self._cluster.ledger.receipts.add((header.context.height, receipt.entry_digest))
        if self.unreceipted_reading and self.unreceipted_reading.digest == receipt.entry_digest:
            self.unreceipted_reading = None
            self.receipted_reading_count += 1

    def _poll(self):
        cluster = self._cluster
        now_ms, random = cluster.scheduler.now_ms, cluster.random
        cluster.scheduler.call_later(POLL_INTERVAL_MS, self._poll)
        is_reading_late = self.unreceipted_reading and now_ms - self._reading_ms > SILENCE_TIMEOUT_MS
        if is_reading_late:
            self.submit_entry(self.unreceipted_reading, self.sessions[1:])
        if self.sessions and (is_reading_late or now_ms - self._progress_ms > SILENCE_TIMEOUT_MS):
            self._progress_ms = self._reading_ms = now_ms
            self.sessions[0].host.close_session(self.sessions[0])
        self._replace_closed_sessions()
        if random.random() < READING_PROBABILITY:
            self.submit_reading()
        if self.sessions and random.random() < READ_PROBABILITY:
            query = random.choice([Query.HEADER, Query.SCHEDULE, Query.OWN_ENTRIES])
            random.choice(self.sessions).send_to_validator(
                Read(0, query, random.randint(0, self._height + 1))
            )

    def submit_reading(self):
        """One at a time. The registers stand still, so any scheduled energy becomes drift."""
        if self.unreceipted_reading:
            return
        cluster, previous = self._cluster, self._reading
        sequence, digest = (previous.payload.sequence + 1, previous.digest) if previous else (0, ZERO_DIGEST)
        reading = Reading(sequence, cluster.scheduler.time_ms, (1, 1, 1, 1), digest)
        self._reading = sign_entry(reading, get_key("meter", self.index), cluster.committee.district)
        self.unreceipted_reading, self._reading_ms = self._reading, cluster.scheduler.now_ms
        self._recent_readings.append(self._reading)
        self.submit_entry(self._reading, self.sessions[:1])

    def resend_history(self):
        """Send the recent readings again through every validator, as a client that lost its receipts."""
        for entry in self._recent_readings:
            self.submit_entry(entry, self.sessions)

    def _replace_closed_sessions(self):
        hosts, previous_relay = self._cluster.hosts, self.sessions[:1]
        self.sessions = [session for session in self.sessions if session.is_open]
        for _ in hosts:
            if len(self.sessions) > self._cluster.committee.max_faulty:
                break
            session = Session(self, hosts[self._next_host_index % len(hosts)])
            self._next_host_index += 1
            is_new = all(other.host.index != session.host.index for other in self.sessions)
            if is_new and session.host.admit_session(session):
                self.sessions.append(session)
                self._subscribe(session, is_relay=False)
        if self.sessions and self.sessions[:1] != previous_relay:
            self._subscribe(self.sessions[0], is_relay=True)
            for entry in filter(None, (self._bid, self.unreceipted_reading)):
                self.submit_entry(entry, self.sessions[:1])

    def _change_relay(self):
        if len(self.sessions) > 1:
            self.sessions.append(self.sessions.pop(0))
            self._subscribe(self.sessions[-1], is_relay=False)
            self._subscribe(self.sessions[0], is_relay=True)

    def _subscribe(self, session, is_relay):
        """Every third site is a program that answers only finalized requests."""
        session.send_to_validator(
            Subscribe(self.index, is_relay, (), self.index % 3 < 2, self._signed_voters)
        )
