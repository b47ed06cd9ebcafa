"""Floods of valid messages, and mutations of every kind of message."""

from collections import Counter
from contextlib import suppress
from typing import get_args

import pytest
from msgspec.structs import replace

from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.protocol.client_messages import ClientMessage, Query, Read, Submit, Subscribe
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.validator import messages
from gridquorum.validator.hosting.health import HealthTracker
from tests.simulator.adversaries.base import Adversary
from tests.simulator.adversaries.flooder import Flooder
from tests.simulator.adversaries.mutator import mutate_frame
from tests.simulator.checkers.progress import check_progress
from tests.simulator.scripting import FOREVER_MS, record_messages, run_to_height

MUTATION_COUNT_PER_TYPE = 150


class HeavyFlooder(Flooder):
    digests_per_message = MAX_BLOCK_BATCH_COUNT

    def act(self):
        """The test sends the flood."""


@pytest.mark.parametrize(
    ("kind", "message_count"),
    [("vote", 400), ("batch", 1200), ("report", 80), ("request", 400), ("proposal", 1200), ("replay", 400)],
)
def test_flood_of_valid_messages_stays_within_every_limit(create_cluster, kind, message_count):
    """The flooder leads, and the ledger halts, so that no finalization prunes anything."""
    cluster = create_cluster(adversaries={0: [HeavyFlooder]})
    flooder, victim = cluster.hosts[:2]
    run_to_height(cluster, 3)
    for host in cluster.hosts[2:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    for _ in range(message_count):
        flooder.inject_message(victim.index, getattr(flooder, f"create_{kind}")())
        cluster.scheduler.run_for(1)
    assert victim.node.simplex.leader == flooder.index
    victim.memory.check_all()
    for host in cluster.hosts[2:]:
        host.boot()
    check_progress(cluster)


def test_mutated_peer_messages_raise_only_the_declared_errors(create_cluster):
    cluster = create_cluster(adversaries={0: [Adversary]}, checkpoint_block_count=8)
    transmissions = record_messages(cluster)
    cluster.hosts[3].crash(restart_delay_ms=3000)
    run_to_height(cluster, 40)
    check_progress(cluster)
    samples = {message_type: [] for message_type in get_args(messages.PeerMessage)}
    digests = (bytes(32),)
    for message in (
        *(item[2] for item in transmissions),
        messages.BatchRequest(digests),
        messages.Omission(digests),
        messages.WitnessProof(cluster.hosts[1].node.store.read_proof(5)),
    ):
        samples[type(message)].append(message)
    node, outcomes = cluster.hosts[1].node, Counter()
    for sample in samples.values():
        for message in cluster.random.choices(sample, k=MUTATION_COUNT_PER_TYPE):
            node.catch_up._asked_peers.add(0)
            try:
                node.receive_from_peer(
                    0, decode_union(mutate_frame(encode(message), cluster.random), messages.PeerMessage)
                )
                outcomes["accepted"] += 1
            except (DecodeError, VerificationError):
                outcomes["refused"] += 1
            cluster.hosts[1].step_node()
    assert min(outcomes["accepted"], outcomes["refused"]) > MUTATION_COUNT_PER_TYPE
    check_progress(cluster)


def test_mutated_client_messages_raise_only_the_declared_error(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    site = cluster.sites[1]
    site.submit_reading()
    cluster.dishonest_keys.add(site.key.public_key)
    samples = [
        Subscribe(1, True),
        Submit(site.unreceipted_reading.data),
        *(Read(0, query, 2) for query in Query),
    ]
    for message in cluster.random.choices(samples, k=4 * MUTATION_COUNT_PER_TYPE):
        session = site.sessions[0]
        with suppress(DecodeError):
            mutated = decode_union(mutate_frame(encode(message), cluster.random), ClientMessage)
            session.host.node.receive_from_client(session, mutated)
        cluster.scheduler.run_for(1)
    check_progress(cluster)
    assert any(header.outcome.rejections for header in cluster.ledger.headers.values())


def test_one_peer_cannot_raise_the_duplicate_key_alarm(create_cluster):
    cluster = create_cluster()
    check_progress(cluster)
    node = cluster.hosts[0].node
    for witness_count in (1, 2):
        peer = node.peers.by_index[witness_count]
        peer.status = replace(peer.status, is_receiver_duplicated=True)
        codes = [problem.code for problem in HealthTracker(node).list_problems(free_bytes=1 << 40)]
        assert codes == ["duplicate_key"] * (witness_count > cluster.committee.max_faulty)
