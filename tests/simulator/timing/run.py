"""One run: a healthy solve, and then solves in which the next f leaders are faulty."""

from itertools import cycle
from random import Random
from typing import NamedTuple

from benchmarks.faults import MIXED_MODES, MOBILE_ROUND_TRIP_MS, MOBILE_SHARE
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.scripting import FOREVER_MS
from tests.simulator.timing.timed_host import TimedHost
from tests.simulator.timing.timed_site import TimedSite, connect_sites

MODES = (
    "none",
    "crash",
    "pause",
    "pause-leading",
    "partition",
    "equivocate",
    "withhold",
    "withhold-steady",
    "censor",
    "delay",
    "delay-greedy",
    "delay-pulsing",
    "delay-relay",
    "postpone",
    "postpone-some",
    "forge",
    "mix",
    "silent-site",
    "mobile-sites",
    "overload",
)
SITES_PER_VALIDATOR = 3
FAULT_ROUND = 3
CENSORED_SITES = (1, 2, 3, 4, 5)
IDLE_MS = 1000.0
OVERLOAD_FACTOR = 3.0


class SolveTime(NamedTuple):
    duration_ms: float
    round_count: int
    leader_change_count: int
    held_site_count: int


def start_fault(cluster, mode):
    committee, first_index = cluster.committee, cluster.get_leader().index
    indexes = tuple((first_index + offset) % committee.size for offset in range(committee.max_faulty))
    if mode == "silent-site":
        cluster.sites[-1].is_silent = True
    elif mode == "mobile-sites":
        for site in cluster.random.sample(cluster.sites, round(MOBILE_SHARE * len(cluster.sites))):
            site.link_delay_ms = cluster.random.uniform(*MOBILE_ROUND_TRIP_MS)
    elif mode == "overload":
        for host in cluster.hosts:
            host.cost_factor *= OVERLOAD_FACTOR
    elif mode == "mix":
        for index, host_mode in zip(indexes, cycle(MIXED_MODES)):
            start_host_fault(cluster.hosts[index], host_mode, (index,))
    elif mode != "none":
        for index in indexes:
            start_host_fault(cluster.hosts[index], mode, indexes)


def start_host_fault(host, mode, colluders):
    host.cluster.byzantine_indexes.add(host.index)
    # The disk faults keep a validator down until the event ends.
    if mode in ("crash", "wipe", "rollback"):
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    elif mode == "pause":
        host.is_paused = True
    elif mode == "pause-leading":
        host.pauses_when_leading = True
    else:
        host.start_fault(mode, colluders, CENSORED_SITES)


def time_solve(cluster, mode="none", is_cold=False):
    """Return the time from the solve's first finalized block until every site holds its row."""
    ledger, scheduler = cluster.ledger, cluster.scheduler

    def run_until(description, predicate):
        if not scheduler.run_until(predicate, SOLVE_TIMEOUT_MS, poll_interval_ms=2):
            wait_until(cluster, description, 0, predicate)

    def get_outcome():
        return ledger.headers[ledger.height].outcome

    # A censor starts before the first bid, which would otherwise get the sites into the schedule.
    fault_round = 1 if mode in ("censor", "silent-site") else FAULT_ROUND
    if not is_cold:
        cluster.start_next_interval()
    run_until("a solve starts", lambda: ledger.height and get_outcome().open_solve)
    start_ms, start_view = scheduler.now_ms, ledger.headers[ledger.height].context.view
    run_until("the fault's round", lambda: get_outcome().open_solve.round >= fault_round)
    start_fault(cluster, mode)
    run_until("the solve ends", lambda: cluster.is_idle)
    end = next(header for header in reversed(ledger.headers.values()) if header.outcome.solve_end)
    clients = [site.client for site in cluster.sites]
    run_until(
        "every site holds its row, and knows from when it binds",
        lambda: all(
            client.row
            and client.row.header.outcome.schedule.solve == end.outcome.solve_end.solve
            and client.row.binding_interval is not None
            for client in clients
        ),
    )
    solve_time = SolveTime(
        scheduler.now_ms - start_ms,
        end.outcome.solve_end.round_count,
        cluster.committee.get_term(end.context.view) - cluster.committee.get_term(start_view),
        sum(client.row.row.round == 0 for client in clients),
    )
    scheduler.run_for(IDLE_MS)
    return solve_time


def time_solves(
    mode,
    seed,
    validator_count=31,
    round_count=12,
    solve_count=2,
    latency_ms=0.5,
    max_cost_factor=1.0,
    is_cold=False,
    **overrides,
):
    """The fault starts in the first of the timed solves, and lasts. Validator 0 has the slowest machine.

    With `is_cold`, the cold solve is the first timed one. `overrides` are further fields of `Settings`.
    """
    settings = Settings(
        validator_count=validator_count,
        site_count=SITES_PER_VALIDATOR * validator_count,
        latency_ms=latency_ms,
        step_delay_ms=0.2,
        min_round_count=round_count,
        district_name=f"timing {seed}",
        host_class=TimedHost,
        site_class=TimedSite,
        **overrides,
    )
    with start_cluster(settings, Random(seed)) as cluster, connect_sites(cluster):
        for host in cluster.hosts:
            host.cost_factor = max_cost_factor ** (1 - host.index / (validator_count - 1))
        if is_cold:
            return [time_solve(cluster, mode, is_cold), *(time_solve(cluster) for _ in range(1, solve_count))]
        wait_until(
            cluster,
            "the cold solve ends",
            SOLVE_TIMEOUT_MS,
            lambda: all(site.client.row for site in cluster.sites),
        )
        cluster.scheduler.run_for(IDLE_MS)
        return [time_solve(cluster, mode if index == 0 else "none") for index in range(solve_count)]
