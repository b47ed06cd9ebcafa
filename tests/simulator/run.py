"""One seed: draw a district, adversaries and faults, run them, heal, and check progress."""

from dataclasses import replace
from random import Random

from gridquorum.consensus.pace import PACE_ROUND_COUNT
from gridquorum.storage.store import DEFAULT_LIMITS, StoreLimits
from gridquorum.validator.batches.collection import LONG_SOLVE_ROUND
from tests.simulator.adversaries.abandoner import Abandoner
from tests.simulator.adversaries.batch_spammer import BatchSpammer
from tests.simulator.adversaries.censor import Censor
from tests.simulator.adversaries.certificate_hider import CertificateHider
from tests.simulator.adversaries.digest_predictor import DigestPredictor
from tests.simulator.adversaries.equivocator import Equivocator
from tests.simulator.adversaries.flooder import Flooder
from tests.simulator.adversaries.forger import Forger
from tests.simulator.adversaries.idle_spammer import IdleSpammer
from tests.simulator.adversaries.invalid_proposer import InvalidProposer
from tests.simulator.adversaries.lying_peer import LyingPeer
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.adversaries.mutator import Mutator
from tests.simulator.adversaries.postponer import Postponer
from tests.simulator.adversaries.silent import Silent
from tests.simulator.adversaries.slow_leader import SlowLeader
from tests.simulator.adversaries.steady_slow_leader import SteadySlowLeader
from tests.simulator.adversaries.trickling_peer import TricklingPeer
from tests.simulator.adversaries.twin import Twin
from tests.simulator.adversaries.withholder import Withholder
from tests.simulator.checkers import CheckError
from tests.simulator.checkers.progress import check_progress
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.disk_faults import DISK_FAULTS
from tests.simulator.faults import TRANSIENT_FAULTS

MIN_VIEW_COUNT = 50
MIN_FAULT_COUNT = 5
LONG_SOLVE_SHARE = 0.05
MAX_FAULT_PHASE_MS = 600_000.0
FAULT_DURATIONS_MS = (30.0, 150.0, 500.0, 1000.0, 2000.0)
ADVERSARIES = (
    [Abandoner],
    [BatchSpammer],
    [Censor],
    [CertificateHider],
    [DigestPredictor],
    [Equivocator],
    [Flooder],
    [Forger],
    [IdleSpammer],
    [InvalidProposer],
    [LyingPeer],
    [MacSplitter],
    [Mutator],
    [Postponer],
    [Silent],
    [SlowLeader],
    [SteadySlowLeader],
    [TricklingPeer],
    [Twin, Twin],
    [Withholder],
)


def draw_settings(random, validator_count):
    max_faulty = (validator_count - 1) // 3
    # With fewer than f adversaries, disks can be damaged too.
    adversary_count = random.choice([max_faulty, max_faulty, random.randrange(max(max_faulty, 1))])
    # Low indexes are the first leaders.
    indexes = random.sample(range(random.choice([max_faulty + 1, validator_count])), adversary_count)
    kinds = random.sample(ADVERSARIES, random.choice([1, 3]))
    return Settings(
        validator_count=validator_count,
        site_count=random.randint(2, 4),
        term_length=random.choice([2, 3, 5, 16, 64, 4096, 4096, 4096]),
        checkpoint_block_count=random.choice([2, 8, 256]),
        store_limits=random.choice(
            [DEFAULT_LIMITS, StoreLimits(log_segment_bytes=1 << 16, archive_block_count=16)]
        ),
        # The protocol allows 2 s between two clocks.
        max_clock_skew_ms=random.choice([0, 50, 900]),
        latency_ms=random.choice([1.0, 3.0, 10.0]),
        # A node with more peers reads more messages between two steps.
        step_delay_ms=max(random.choice([0.2, 1.0, 3.0]), validator_count / 20),
        adversaries={index: random.choice(kinds) for index in indexes},
        min_round_count=LONG_SOLVE_ROUND + PACE_ROUND_COUNT if random.random() < LONG_SOLVE_SHARE else 0,
    )


def draw_faults(cluster):
    """Each seed uses a few kinds of fault only, so that those meet each other often."""
    random = cluster.random
    faults = random.sample(TRANSIENT_FAULTS, random.randint(2, 6))
    if len(cluster.byzantine_indexes) < cluster.committee.max_faulty:
        faults += random.choices(DISK_FAULTS, k=2)
    return faults


def inject_faults(cluster, faults):
    random, scheduler = cluster.random, cluster.scheduler
    mean_gap_ms, end_ms = random.choice([100.0, 300.0, 600.0]), 0.0
    while len(cluster.votes.views) < MIN_VIEW_COUNT or cluster.coverage["faults"] < MIN_FAULT_COUNT:
        if scheduler.now_ms > MAX_FAULT_PHASE_MS:
            raise CheckError(f"no progress: fewer than {MIN_VIEW_COUNT} views in {MAX_FAULT_PHASE_MS} ms")
        scheduler.run_for(random.expovariate(1 / mean_gap_ms))
        # Dense faults halt the ledger, so they thin out until it gets through its views.
        mean_gap_ms *= 1.1
        if cluster.is_idle and random.random() < 0.5:
            cluster.start_next_interval()
        duration_ms = random.choice(FAULT_DURATIONS_MS)
        random.choice(faults)(cluster, duration_ms)
        cluster.coverage["faults"] += 1
        end_ms = max(end_ms, scheduler.now_ms + duration_ms)
    scheduler.run_for(end_ms - scheduler.now_ms + 1)
    cluster.network.is_reordering = False
    cluster.network.reset_damaged_links()


def run_seed(seed, validator_count, faults=None, **fixed_settings):
    """Return the cluster after a run that passed. Any exception is a failure."""
    random = Random(f"{validator_count} {seed}")
    with start_cluster(replace(draw_settings(random, validator_count), **fixed_settings), random) as cluster:
        inject_faults(cluster, faults or draw_faults(cluster))
        cluster.coverage["views_under_faults"] = len(cluster.votes.views)
        check_progress(cluster)
    return cluster
