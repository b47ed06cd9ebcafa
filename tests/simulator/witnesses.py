"""One seed with hostile witnesses, a rollback of a quorum, and a power loss that leaves a bare quorum."""

from dataclasses import replace
from random import Random

from msgspec import structs

from gridquorum.protocol.client_messages import WitnessAnswer
from gridquorum.protocol.proofs import Proof
from tests.simulator.adversaries.base import Adversary
from tests.simulator.adversaries.gate_opener import GateOpener
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.adversaries.twin import Twin
from tests.simulator.checkers import CheckError
from tests.simulator.checkers.progress import (
    RECOVERY_TIMEOUT_MS,
    SOLVE_TIMEOUT_MS,
    check_progress,
    check_recovery,
    wait_until,
)
from tests.simulator.cluster import start_cluster
from tests.simulator.faults import TRANSIENT_FAULTS, split_district
from tests.simulator.handover import Replacement
from tests.simulator.losses import accept_loss, lose_disks
from tests.simulator.run import FAULT_DURATIONS_MS, draw_settings, inject_faults
from tests.simulator.scripting import FOREVER_MS, drop_messages, run_to_height

# The promise for a quorum's return.
RESUME_TIMEOUT_MS = 10_000.0
# One has a timer that would outlast its repair, and the other two machines for one seat.
IRREPARABLE_KINDS = (MacSplitter, Twin)


def make_witness_hostile(cluster, site):
    """It withholds, forges or replays proofs, also those that a recovery has discarded."""
    random, receive, proofs = cluster.random, site.receive, []
    cluster.dishonest_keys.add(site.key.public_key)
    is_silent = random.random() < 0.3

    def record_proof(session, frame):
        receive(session, frame)
        if site.witness.highest_proof not in (None, *proofs[-1:]):
            proofs.append(site.witness.highest_proof)

    def answer_request(request):
        if is_silent:
            return None
        highest = max(proofs, key=lambda item: item.header.context.height, default=None)
        proof = random.choice(
            [None, highest, *site.witness.handovers, *random.sample(proofs, min(len(proofs), 1))]
        )
        if proof and random.random() < 0.3:
            header = proof.header
            later = {name: getattr(header.context, name) + 1000 for name in ("height", "view", "time_ms")}
            context = structs.replace(header.context, epoch=request.epoch, **later)
            proof = Proof((structs.replace(header, context=context),), proof.certificate)
        cluster.coverage["hostile_answers"] += 1
        return WitnessAnswer(request.nonce, request.epoch + random.randrange(2), proof, True)

    site.receive, site.answer_witness_request = record_proof, answer_request


def cut_power_and_start_quorum(cluster):
    """The Byzantine validators are among those that stay down, so the promised time applies."""
    random, rollback_count = cluster.random, cluster.coverage["detected_rollbacks"]
    if random.random() < 0.7:
        cluster.start_next_interval()
    cluster.scheduler.run_for(300 * random.random())
    for host in cluster.hosts:
        host.crash(restart_delay_ms=FOREVER_MS)
    for host in random.sample(cluster.honest_hosts, cluster.committee.quorum):
        cluster.scheduler.call_later(100 * random.random(), host.boot)
    height = cluster.ledger.height
    cluster.start_next_interval()
    wait_until(
        cluster, "a block after the power loss", RESUME_TIMEOUT_MS, lambda: cluster.ledger.height > height + 1
    )
    for host in cluster.hosts:
        host.boot()
    check_recovery(cluster)
    if cluster.coverage["detected_rollbacks"] > rollback_count:
        raise CheckError("a power loss has counted as lost votes")
    cluster.coverage["bare_quorum_starts"] += 1


def roll_back_quorum(cluster, faults):
    """The honest witnesses hold a proof that every backup lacks, and can reach the validators."""
    random, scheduler, committee = cluster.random, cluster.scheduler, cluster.committee
    seats = random.sample(range(committee.size), random.randint(committee.quorum, committee.size))
    has_adversaries = bool(cluster.settings.adversaries)
    backups = {}
    for seat in seats:
        run_to_height(cluster, cluster.ledger.height + random.randrange(3))
        backups[cluster.hosts[seat]] = cluster.hosts[seat].disk.device.copy()
    backup_view = max(cluster.votes.views)
    for _ in range(0 if has_adversaries else random.choice([0, 0, 1, committee.max_faulty + 1])):
        _replace_seat(cluster, random.randrange(committee.size))
    witnesses = [site.witness for site in cluster.sites if site.key.public_key not in cluster.dishonest_keys]

    def are_witnesses_ahead():
        run_to_height(cluster, cluster.ledger.height + 1)
        return all(
            item.highest_proof and item.highest_proof.header.context.view > backup_view for item in witnesses
        )

    wait_until(cluster, "the witnesses hold later proofs", 10 * SOLVE_TIMEOUT_MS, are_witnesses_ahead)
    scheduler.run_for(100 * random.random())
    lost_height = cluster.ledger.height
    # A joint recovery may then end a term with a finalized view, and only the witnesses prevent a fork.
    cluster.votes.may_end_any_term = has_adversaries
    restored = [cluster.hosts[seat] for seat in seats]
    backups = {host: disk for host, disk in backups.items() if random.random() < 0.9}
    lose_disks(cluster, restored, backups)
    # Only a Byzantine validator supplies the lost blocks without a greeting that shows the lost votes.
    proofs = list(filter(None, (site.witness.highest_proof for site in cluster.sites)))
    for host in backups if has_adversaries else ():
        if any(host.index not in proof.certificate.signers for proof in proofs):
            cluster.votes.record_hidden_rollback(host, backup_view)
    drop_messages(cluster, lambda sender, receiver, _: (sender in restored) != (receiver in restored))
    partition = cluster.network.conditions[-1]
    cluster.start_next_interval()
    _run_faults(cluster, faults, random.choice([0, 3000, 12_000]))
    cluster.network.conditions.remove(partition)
    cluster.network.reset_damaged_links()
    if has_adversaries:
        _run_faults(cluster, faults, random.choice([0, 12_000]))
        _reinstall_adversaries(cluster)
    accept_loss(cluster)
    _run_faults(cluster, faults, random.choice([0, 3000]))
    # Progress then counts from the surviving height, and not from a discarded one.
    wait_until(
        cluster,
        "the recovery",
        RECOVERY_TIMEOUT_MS,
        lambda: cluster.ledger.recoveries or (has_adversaries and cluster.ledger.height > lost_height + 1),
    )
    cluster.coverage.update(quorum_rollbacks=1, rollbacks_beside_adversaries=int(has_adversaries))


def _reinstall_adversaries(cluster):
    """A recovery needs every validator, so a Byzantine one can prevent it until its owner repairs it."""
    for index in cluster.settings.adversaries:
        host = cluster.hosts[index]
        host.crash()
        host.disk.wipe()
        # The base class deviates in nothing.
        host.__class__ = Adversary


def _replace_seat(cluster, seat):
    """The replaced validator's keys are destroyed."""
    replacement = Replacement(cluster, seat)
    wait_until(cluster, "the handover is final", SOLVE_TIMEOUT_MS, lambda: replacement.is_final)
    cluster.scheduler.run_for(500)
    cluster.hosts[seat].crash(restart_delay_ms=FOREVER_MS)
    replacement.start_successor()
    check_recovery(cluster)


def _run_faults(cluster, faults, duration_ms):
    random, scheduler = cluster.random, cluster.scheduler
    end_ms = scheduler.now_ms + duration_ms
    while scheduler.now_ms < end_ms:
        random.choice(faults)(cluster, random.choice(FAULT_DURATIONS_MS))
        scheduler.run_for(random.expovariate(1 / 1000))
    scheduler.run_for(max(FAULT_DURATIONS_MS) + 1 if duration_ms else 0)
    cluster.network.is_reordering = False
    cluster.network.reset_damaged_links()


def run_witness_seed(seed, validator_count, has_adversaries=False, has_lanes=False):
    """With `has_adversaries`, there is a rollback in every seed, and Byzantine validators beside it."""
    random = Random(f"witnesses {validator_count} {seed}")
    settings = replace(draw_settings(random, validator_count), has_lanes=has_lanes)
    if has_rollback := has_adversaries or random.random() < 0.7:
        adversaries = {
            index: [random.choice([GateOpener, GateOpener if kinds[0] in IRREPARABLE_KINDS else kinds[0]])]
            for index, kinds in (settings.adversaries if has_adversaries else {}).items()
        }
        settings = replace(settings, adversaries=adversaries)
    with start_cluster(settings, random) as cluster:
        for site in cluster.sites[: random.randint(0, settings.site_count // 2)]:
            make_witness_hostile(cluster, site)
        faults = random.sample(TRANSIENT_FAULTS, random.randint(2, 6))
        if has_rollback:
            check_recovery(cluster)
            roll_back_quorum(cluster, [fault for fault in faults if fault is not split_district])
        else:
            inject_faults(cluster, faults)
        check_progress(cluster)
        cut_power_and_start_quorum(cluster)
        check_progress(cluster)
    return cluster
