"""The real SiteClient on virtual connections, with a local step that takes virtual time."""

from contextlib import contextmanager
from functools import partial
from unittest import mock

from gridquorum.client.site_client import SiteClient
from gridquorum.client.verifier import Verifier
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid
from tests.simulator.district import get_key
from tests.simulator.scheduler import VirtualClock, VirtualLoop
from tests.simulator.sites import Session, solve_local_step
from tests.simulator.timing.timed_host import NOISE_SIGMA

MIN_STEP_MS = 4.0
MAX_STEP_MS = 20.0


class VirtualDialer:
    """Is also its own connection."""

    def __init__(self, cluster, card, key, _district, _limits, handler):
        self.key = key
        self.round_trip_s = 2 * cluster.settings.latency_ms / 1000
        self.opening_duration_s = 0.0
        self._cluster = cluster
        self._host = cluster.hosts[cluster.committee.cards.index(card)]
        self._handler = handler
        self._session = None
        self._is_closed = False
        cluster.scheduler.call_later(0, self.reconnect)

    def send(self, frame):
        self._session.deliver(self._host.receive_from_client, frame)

    def receive(self, session, frame):
        if session is self._session and not self._is_closed:
            self._handler.handle_frame(self, frame)

    def answer_witness_request(self, request):
        return self._handler._links._handler.verifier.answer_witness_request(request)

    def close(self):
        self._is_closed = True
        self._host.close_session(self._session)

    def reconnect(self):
        if self._is_closed:
            return
        if self._session and not self._session.is_open:
            self._session = None
            self._handler.handle_disconnect(self)
        if self._session is None and self._host.admit_session(session := Session(self, self._host)):
            self._session = session
            self._handler.handle_connect(self)
        self._cluster.scheduler.call_later(self._cluster.settings.redial_interval_ms, self.reconnect)


class TimedSite:
    def __init__(self, cluster, index):
        self.key = get_key("site", index)
        self.is_silent = False
        self.link_delay_ms = 0.0
        self.client = None
        self._cluster = cluster
        self._index = index
        self._step_ms = cluster.random.uniform(MIN_STEP_MS, cluster.settings.site_factor * MAX_STEP_MS)
        self._answered_request = None

    def connect(self, verifier):
        self.client = SiteClient(
            verifier, self.key, self._index, self._answer_request, accepts_early_requests=True
        )

    def _answer_request(self):
        cluster, verified = self._cluster, self.client.request
        if verified is None or verified is self._answered_request or self.is_silent:
            return
        self._answered_request = verified
        outcome = verified.header.outcome
        power_w = solve_local_step(10_000 * (self._index % 5 - 2), verified.request, outcome.prices)
        solve = outcome.open_solve
        bid = Bid(self._index, solve.solve, solve.round, power_w, view=solve.view)
        entry = sign_entry(bid, self.key, cluster.committee.district)
        step_ms = self._step_ms * cluster.random.lognormvariate(0, NOISE_SIGMA)
        cluster.scheduler.call_later(step_ms + self.link_delay_ms, self.client.submit_bid, entry)


@contextmanager
def connect_sites(cluster):
    scheduler = cluster.scheduler
    loop = VirtualLoop(scheduler)
    create_clock = partial(VirtualClock, scheduler, 0)
    with (
        mock.patch("asyncio.get_running_loop", lambda: loop),
        mock.patch("gridquorum.client.site_client.SystemClock", create_clock),
        mock.patch("gridquorum.client.links.SystemClock", create_clock),
        mock.patch("gridquorum.client.links.Dialer", partial(VirtualDialer, cluster)),
    ):
        verifier = Verifier(cluster.genesis)
        verifier.is_persistent = True
        for site in cluster.sites:
            site.connect(verifier)
        yield
