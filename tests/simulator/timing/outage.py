"""Splits validators and sites alike while the meters go on, heals the split, and times the recovery."""

import argparse
import logging
import sys
from random import Random
from typing import NamedTuple

from gridquorum.network.tcp import CONNECT_INTERVAL_S, compute_acknowledgement_timeout_ms
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.validator.messages import BatchMessage, BlockProposal
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.district import get_key
from tests.simulator.timing.timed_host import TimedHost
from tests.simulator.timing.timed_site import TimedSite, connect_sites

# Of one core, beyond the costs per message and per block.
SIGNATURE_MS = 0.06
ENTRY_EXECUTION_MS = 0.04
DIGEST_MS = 0.001
POOLED_BATCH_MS_PER_STEP = 0.0005
DRAIN_TIMEOUT_MS = 300_000.0
CUT_SITE_SHARE = 0.3


class Recovery(NamedTuple):
    # From the healing until every site holds a new row, and until the backlog of readings is saved.
    schedule_ms: float
    drain_ms: float
    backlog_count: int
    leader_change_count: int
    max_pooled_batch_count: int


class BudgetedHost(TimedHost):
    """Also pays for each entry, digest and pooled batch, so that a backlog takes its core."""

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.max_pooled_batch_count = 0
        # With hundreds of sites, that check takes most of the run's CPU time.
        self.memory.check_step = lambda: None

    def create_node(self):
        super().create_node()
        execute, step = self.node.chain.execute, self.node.step

        def execute_with_cost(parent, context, batches, digest):
            self._spend_exactly(ENTRY_EXECUTION_MS * count_other_entries(batches))
            return execute(parent, context, batches, digest)

        def step_with_cost():
            batch_count = len(self.node.dissemination.pool.batches)
            self.max_pooled_batch_count = max(self.max_pooled_batch_count, batch_count)
            self._spend_exactly(POOLED_BATCH_MS_PER_STEP * batch_count)
            return step()

        self.node.chain.execute, self.node.step = execute_with_cost, step_with_cost

    def handle_peer_message(self, peer, message):
        if isinstance(message, BatchMessage):
            self._spend_exactly(SIGNATURE_MS * count_other_entries([message.batch]))
        digests = (
            message.batch_digests if isinstance(message, BlockProposal) else getattr(message, "digests", ())
        )
        self._spend_exactly(DIGEST_MS * len(digests))
        super().handle_peer_message(peer, message)

    def _spend_exactly(self, duration_ms):
        self._scheduler.now_ms += self.cost_factor * duration_ms


class MeteredSite(TimedSite):
    """Hands each reading to its client at once, however many are waiting."""

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.results = []
        self._previous_digest = ZERO_DIGEST

    def run_meter(self, period_ms):
        cluster = self._cluster
        reading = Reading(len(self.results), cluster.scheduler.time_ms, (1, 1, 1, 1), self._previous_digest)
        entry = sign_entry(reading, get_key("meter", self._index), cluster.committee.district)
        self._previous_digest = entry.digest
        self.results.append(self.client.submit(entry))
        cluster.scheduler.call_later(period_ms, self.run_meter, period_ms)


def count_other_entries(batches):
    return sum(not isinstance(entry.payload, Bid) for batch in batches for entry in batch.entries)


def time_recovery(seed, validator_count, site_count, split_ms, reading_period_ms, cost_factor=1.0):
    """The split cuts off f + 1 validators between two solves, and the next solve becomes due during it."""
    settings = Settings(
        validator_count=validator_count,
        site_count=site_count,
        latency_ms=0.5,
        redial_interval_ms=1000 * CONNECT_INTERVAL_S,
        step_delay_ms=0.2,
        district_name=f"outage {seed}",
        host_class=BudgetedHost,
        site_class=MeteredSite,
    )
    random = Random(seed)
    with start_cluster(settings, random) as cluster, connect_sites(cluster):
        scheduler, sites = cluster.scheduler, cluster.sites
        for host in cluster.hosts:
            host.cost_factor = cost_factor
        wait_until(cluster, "a schedule", SOLVE_TIMEOUT_MS, lambda: all(site.client.row for site in sites))
        for site in sites:
            scheduler.call_later(reading_period_ms * random.random(), site.run_meter, reading_period_ms)
        cut_hosts = random.sample(cluster.hosts, cluster.committee.max_faulty + 1)
        cut_sites = random.sample(sites, round(CUT_SITE_SHARE * site_count))
        cluster.network.split(cut_hosts + cut_sites, compute_acknowledgement_timeout_ms(1))
        scheduler.run_for(split_ms)
        cluster.start_next_interval()
        return _heal_split(cluster)


def _heal_split(cluster):
    scheduler, sites, ledger = cluster.scheduler, cluster.sites, cluster.ledger
    start_ms, start_height, start_term = (
        scheduler.now_ms,
        ledger.height,
        cluster.get_leader().node.simplex.term,
    )
    backlog = [result for site in sites for result in site.results if not result.done()]
    cluster.network.heal_split(cluster.settings.redial_interval_ms)
    wait_until(
        cluster,
        "every site holds a new row",
        SOLVE_TIMEOUT_MS,
        lambda: all(site.client.row.header.outcome.schedule.height > start_height for site in sites),
    )
    schedule_ms = scheduler.now_ms - start_ms
    wait_until(
        cluster, "the backlog is saved", DRAIN_TIMEOUT_MS, lambda: all(item.done() for item in backlog)
    )
    if rejections := [item.result() for item in backlog if not item.result().is_saved]:
        wait_until(cluster, f"no reading is rejected: {rejections[:3]}", 0, lambda: False)
    return Recovery(
        schedule_ms,
        scheduler.now_ms - start_ms,
        len(backlog),
        cluster.get_leader().node.simplex.term - start_term,
        max(host.max_pooled_batch_count for host in cluster.hosts),
    )


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator.timing.outage", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--split-seconds", type=float, default=110)
    parser.add_argument("--reading-seconds", type=float, default=60, help="each meter's period")
    parser.add_argument("--cost-factor", type=float, default=1.0, help="slows every validator")
    arguments = parser.parse_args()
    logging.disable()
    times_ms = 1000 * arguments.split_seconds, 1000 * arguments.reading_seconds
    print(
        time_recovery(arguments.seed, arguments.validators, arguments.sites, *times_ms, arguments.cost_factor)
    )


if __name__ == "__main__":
    sys.exit(main())
