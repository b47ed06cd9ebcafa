"""One seed in which validator seats are replaced under faults and adversaries."""

from dataclasses import replace
from random import Random

from gridquorum.protocol.changes import Proposal, SeatReplacement
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import ValidatorCard, sign_card
from gridquorum.protocol.votes import VoteKind
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_progress, wait_until
from tests.simulator.cluster import start_cluster
from tests.simulator.disk_faults import DISK_FAULTS
from tests.simulator.district import get_key
from tests.simulator.faults import HOUR_MS, TRANSIENT_FAULTS
from tests.simulator.host import Host
from tests.simulator.run import FAULT_DURATIONS_MS, draw_settings, inject_faults
from tests.simulator.scripting import get_kind

APPROVAL_RETRY_MS = 500.0
MAX_FAULT_COUNT_PER_HANDOVER = 8


class Replacement:
    """The owners resend their approvals until the handover is final. Then the successor starts."""

    def __init__(self, cluster, seat):
        self._cluster, self._seat, self._epoch = cluster, seat, cluster.epochs.committee.epoch + 1
        name, owner = f"successor-{self._epoch}", get_key("operator", seat)
        self._key = get_key("validator", name)
        card = ValidatorCard(
            name, owner.public_key, self._key.public_key, get_key("tls", name).public_key, name, 1
        )
        change = SeatReplacement(
            seat, cluster.epochs.committee.cards[seat].signing_key, sign_card(card, owner)
        )
        self._proposal = Proposal(change, cluster.scheduler.time_ms + 24 * 20 * HOUR_MS)
        self._submit_approvals()

    @property
    def is_final(self):
        return self._cluster.epochs.committee.epoch >= self._epoch

    def start_successor(self):
        """It has an empty disk. The replaced validator keeps running, outside the cluster's hosts."""
        cluster = self._cluster
        host = Host(cluster, self._seat)
        host.key, host.initial_committee = self._key, cluster.epochs.committees[self._epoch]
        cluster.network.replaced_hosts += [other for other in cluster.hosts if other.index == self._seat]
        cluster.hosts[:] = [other for other in cluster.hosts if other.index != self._seat]
        cluster.hosts.insert(self._seat, host)
        host.boot()
        return host

    def _submit_approvals(self):
        cluster = self._cluster
        if not self.is_final:
            site = cluster.random.choice(cluster.sites)
            for owner in range(cluster.committee.size):
                entry = sign_entry(self._proposal, get_key("operator", owner), cluster.committee.district)
                site.submit_entry(entry, site.sessions)
            cluster.scheduler.call_later(APPROVAL_RETRY_MS, self._submit_approvals)


def drop_handover_finalize_votes(cluster, view_count):
    """Lose the finalize votes of the handover's first views, so that leaders have to repeat it."""
    views = set()

    def drop_vote(sender, _, message):
        if get_kind(message) == VoteKind.FINALIZE and sender.node:
            statement = message.statement
            block = sender.node.chain.get_unfinalized_block(statement.block_digest)
            if block and block.header.outcome.handover and len(views) < view_count:
                views.add(statement.view)
            if statement.view in views:
                return None
        return 0.0

    cluster.network.conditions.append(drop_vote)


def replace_seat(cluster, faults):
    random, scheduler = cluster.random, cluster.scheduler
    # Until its successor has caught up, an honest validator's seat is one more fault.
    has_slack = len(cluster.byzantine_indexes) < cluster.committee.max_faulty
    seat = random.randrange(cluster.committee.size)
    drop_handover_finalize_votes(cluster, random.choice([0, 1, 3]))
    replacement = Replacement(cluster, seat)
    for _ in range(MAX_FAULT_COUNT_PER_HANDOVER):
        if not scheduler.run_until(lambda: replacement.is_final, random.expovariate(1 / 300)):
            random.choice(faults)(cluster, random.choice(FAULT_DURATIONS_MS))
    scheduler.call_later(max(FAULT_DURATIONS_MS) + 1, cluster.network.reset_damaged_links)
    wait_until(cluster, "the handover is final", 3 * SOLVE_TIMEOUT_MS, lambda: replacement.is_final)
    for _ in range(random.choice([0, 3]) if has_slack else 0):
        cluster.start_next_interval()
        scheduler.run_for(1000)
    replacement.start_successor()


def run_handover_seed(seed, validator_count, has_lanes=False):
    random = Random(f"handover {validator_count} {seed}")
    settings = replace(draw_settings(random, validator_count), has_lanes=has_lanes)
    if random.random() < 0.5:
        settings = replace(settings, adversaries={})
    with start_cluster(settings, random) as cluster:
        faults = random.sample(TRANSIENT_FAULTS, random.randint(2, 6))
        if len(cluster.byzantine_indexes) < cluster.committee.max_faulty:
            faults += random.choices(DISK_FAULTS, k=2)
        for _ in range(random.randint(1, 2)):
            replace_seat(cluster, faults)
            cluster.coverage["faults"] = 0
            inject_faults(cluster, faults)
            check_progress(cluster)
        store = cluster.honest_hosts[0].node.store
        for proof in map(store.read_proof, cluster.epochs.handover_heights):
            is_repeated = proof.certificate.statement.view > proof.header.context.view
            cluster.coverage.update(handovers=1, repeated_handovers=int(is_repeated))
    return cluster
