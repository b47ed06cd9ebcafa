"""Validators, sites, the network and the checkers of one run."""

from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, field
from unittest import mock

from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.protocol.votes import Committee
from gridquorum.storage.store import DEFAULT_LIMITS, StoreLimits
from tests.simulator.checkers.bids import BidChecker
from tests.simulator.checkers.ledger import LedgerChecker
from tests.simulator.checkers.votes import VoteChecker
from tests.simulator.district import START_TIME_MS, create_genesis
from tests.simulator.host import Host
from tests.simulator.network import Network
from tests.simulator.scheduler import Scheduler
from tests.simulator.sites import Site
from tests.simulator.stub_signer import use_stub_signer


@dataclass(frozen=True)
class Settings:
    validator_count: int = 4
    site_count: int = 3
    term_length: int = 4096
    checkpoint_block_count: int = 256
    store_limits: StoreLimits = DEFAULT_LIMITS
    # Of each clock from true time, unless a fault sets more.
    max_clock_skew_ms: int = 0
    latency_ms: float = 5.0
    # The share of messages that TCP has to retransmit.
    loss_share: float = 0.0
    # The delay of half of those. This is Linux's default floor, which a validator lowers from 6.15 on.
    retransmission_timeout_ms: float = 200.0
    # In the timing model, the district's size as a multiple of 400 sites that share the machines.
    site_factor: float = 1.0
    # In the timing model, what checking the signatures of 400 bids takes on the shared machine.
    bid_signatures_ms: float = 36.0
    # In the timing model, each validator's uplink. With 0 it is unlimited.
    uplink_mbit_per_s: float = 0.0
    # How often a real client checks and redials its virtual connections.
    redial_interval_ms: float = 50.0
    # From an input until the node steps.
    step_delay_ms: float = 0.5
    # The mean time that a job takes on a worker. With 0, jobs run inline.
    worker_delay_ms: float = 0.0
    # Whether validators with an odd index queue votes for a lane function, as with the extra `simd`.
    has_lanes: bool = False
    # By validator index, the Host class of each machine that runs its key.
    adversaries: dict = field(default_factory=dict)
    min_round_count: int = 0
    # With 0, active sets are used at any size, and in forced rounds.
    active_set_min_site_count: int = MarketParameters().active_set_min_site_count
    # It changes the district's fingerprint, and so which terms are sampled.
    district_name: str = "simulator"
    host_class: type = Host
    site_class: type = Site


class Cluster:
    def __init__(self, settings, random):
        self.settings = settings
        self.random = random
        self.coverage = Counter()
        self.byzantine_indexes = set(settings.adversaries)
        # The keys of sites that collude with Byzantine validators.
        self.dishonest_keys = set()
        # Hosts that lost synced data, and count as faulty until they have recovered.
        self.damaged_hosts = set()
        self.genesis = create_genesis(settings)
        self.committee = Committee.from_genesis(self.genesis)
        # As the finalized headers have shown them.
        self.epochs = Epochs.from_genesis(self.genesis)
        self.scheduler = Scheduler(START_TIME_MS)
        self.network = Network(
            self.scheduler,
            random,
            settings.latency_ms,
            settings.loss_share,
            settings.retransmission_timeout_ms,
        )
        self.votes = VoteChecker(self)
        self.ledger = LedgerChecker(self)
        self.bids = BidChecker(self)
        self.sites = [settings.site_class(self, index) for index in range(settings.site_count)]
        self.hosts = self.network.hosts
        for index in range(settings.validator_count):
            host_classes = settings.adversaries.get(index, [settings.host_class])
            self.hosts += [host_class(self, index) for host_class in host_classes]
        for host in self.hosts:
            host.boot()

    @property
    def honest_hosts(self):
        return [host for host in self.hosts if host.is_honest]

    @property
    def is_idle(self):
        header = self.ledger.headers.get(self.ledger.height)
        return header is not None and header.outcome.open_solve is None

    def get_leader(self):
        view = max((host.node.simplex.view for host in self.honest_hosts if host.node), default=0)
        return next(host for host in self.hosts if host.index == self.committee.get_leader(view))

    def draw_clock_skew_ms(self):
        return self.random.randint(-self.settings.max_clock_skew_ms, self.settings.max_clock_skew_ms)

    def advance_clocks(self, duration_ms, includes_monotonic=False):
        self.scheduler.time_offset_ms += duration_ms
        for host in self.hosts:
            host.clock.monotonic_offset_ms += duration_ms if includes_monotonic else 0
            host.queue_step()

    def start_next_interval(self):
        """Return the first interval of the solve that this triggers."""
        delay_ms = self.genesis.parameters.roll_delay_ms + self.settings.max_clock_skew_ms
        self.advance_clocks(INTERVAL_MS - self.scheduler.time_ms % INTERVAL_MS + delay_ms)
        return self.scheduler.time_ms // INTERVAL_MS + 1

    def count_coverage(self):
        coverage = self.coverage + Counter(
            f"with_{kinds[0].__name__}" for kinds in self.settings.adversaries.values()
        )
        coverage["views"] = len(self.votes.views)
        coverage["leader_changes"] = len({self.committee.get_term(view) for view in self.votes.views}) - 1
        coverage["blocks"] = self.ledger.height
        coverage["receipts"] = len(self.ledger.receipts)
        coverage["events"] = self.scheduler.event_count
        coverage["virtual_seconds"] = round(self.scheduler.now_ms / 1000)
        return coverage

    def check_step(self, host):
        if host.node.chain.height:
            self.ledger.check_header(host.node.chain.tip.header, host.name)
        host.memory.check_step()
        self.votes.record_step(host)


@contextmanager
def start_cluster(settings, random):
    with use_stub_signer(), mock.patch("os.urandom", random.randbytes):
        yield Cluster(settings, random)
