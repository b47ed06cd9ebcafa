"""Validators that are down cost one detection, and the shortcuts that this allows cannot be abused."""

from collections import Counter
from unittest import mock

import numpy as np
import pytest
from msgspec import structs

from gridquorum.client import Verifier
from gridquorum.client.site_client import ROW_TIMEOUT_MS
from gridquorum.consensus.pacemaker import MIN_TIMEOUT_MS
from gridquorum.protocol.authenticators import TAG_SIZE, VOTE_TAG_SIZE, MacKey, find_attesters
from gridquorum.protocol.client_messages import EarlyRequest, Update, WitnessRequest
from gridquorum.validator.clients import MIN_RANKING_INTERVAL_MS
from gridquorum.validator.messages import BatchMessage, BlockProposal, Status, SyncRequest, TaggedVote
from gridquorum.validator.peers import STATUS_INTERVAL_MS
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import FOREVER_MS, record_messages, run_to_height
from tests.simulator.timing.timed_host import TimedHost
from tests.simulator.timing.timed_site import TimedSite, connect_sites


@pytest.fixture
def timed_cluster(create_cluster, request):
    """Ten validators and their sites' real clients, in the third round of a solve of at least 20."""
    cluster = create_cluster(
        validator_count=10,
        site_count=30,
        latency_ms=0.5,
        min_round_count=20,
        host_class=TimedHost,
        site_class=TimedSite,
        **getattr(request, "param", {}),
    )
    with connect_sites(cluster):
        run_to_height(cluster, 4)
        yield cluster


def record_updates(cluster, message_types=(Update, EarlyRequest)):
    """Return a list that receives the validator, the site's key and the message of every later update."""
    updates = []
    for host in cluster.hosts:

        def record_update(session, message, host=host, send=host.send_to_client):
            if type(message) in message_types:
                updates.append((host.index, session.remote_key, message))
            send(session, message)

        host.send_to_client = record_update
    return updates


def get_header(update):
    return update.header if type(update) is EarlyRequest else update.proof.header


def count_missed_rounds(cluster):
    """Run until every site's row binds, and return the most consecutive rounds that any site has missed."""
    clients, max_count = [site.client for site in cluster.sites], 0

    def has_every_site_its_row():
        nonlocal max_count
        if solve := cluster.hosts[-1].node.chain.tip.state.solve:
            max_count = max(max_count, solve.round - 1 - int(solve.tracker.heard_rounds.min()))
        return all(client.row and client.row.binding_interval is not None for client in clients)

    assert cluster.scheduler.run_until(has_every_site_its_row, SOLVE_TIMEOUT_MS, poll_interval_ms=5)
    return max_count


@pytest.mark.parametrize("paused_indexes", [(0, 1, 2), (3, 4, 5)], ids=["leaders", "followers"])
def test_one_standby_serves_each_site_of_a_paused_relay(timed_cluster, paused_indexes):
    cluster = timed_cluster
    for index in paused_indexes:
        cluster.hosts[index].is_paused = True
    run_to_height(cluster, cluster.ledger.height + 4)
    updates = record_updates(cluster)
    assert count_missed_rounds(cluster) <= 1
    counts = Counter((key, get_header(update).context.height) for _, key, update in updates if update.request)
    assert len(counts) > 10 * len(cluster.sites)
    assert sum(counts.values()) < 1.1 * len(counts)


def test_healthy_solve_sends_each_row_twice(create_cluster):
    cluster = create_cluster(validator_count=10, latency_ms=0.5, host_class=TimedHost, site_class=TimedSite)
    with connect_sites(cluster), mock.patch("gridquorum.client.site_client.ROW_TIMEOUT_MS", SOLVE_TIMEOUT_MS):
        updates = record_updates(cluster, [Update])
        count_missed_rounds(cluster)
        cluster.scheduler.run_for(2000)
    counts = Counter((key, update.schedule_row.leaf) for _, key, update in updates if update.schedule_row)
    assert set(counts.values()) == {2}


def test_healthy_round_sends_a_site_one_early_request_with_tags_instead_of_signatures(timed_cluster):
    cluster, updates = timed_cluster, record_updates(timed_cluster)
    run_to_height(cluster, cluster.ledger.height + 5)
    heights = Counter((index, key, get_header(update).context.height) for index, key, update in updates)
    assert len(heights) >= 4 * len(cluster.sites) and set(heights.values()) == {1}
    # A relay that is late finds the finalization first.
    requests = [update for *_, update in updates if type(update) is EarlyRequest]
    assert len(requests) > 0.75 * len(updates)
    tag_counts = [list(map(len, request.attestations)).count(VOTE_TAG_SIZE) for request in requests]
    assert sum(tag_counts) >= len(requests) * (cluster.committee.quorum - 1)
    # Only a site's default relay gets its tags, and a standby acts for a relay that is late.
    relayed_counts = [
        count for count, item in zip(tag_counts, requests, strict=True) if not item.is_acting_relay
    ]
    assert min(relayed_counts) >= cluster.committee.quorum - 1
    assert not any(site.client._signed_voters for site in cluster.sites)


def test_update_with_a_row_has_a_valid_tag_for_every_tagged_vote(timed_cluster):
    """A late voter syncs both of its votes at once, and sends them without tags."""
    cluster, updates = timed_cluster, record_updates(timed_cluster, [Update])
    tagged_votes = set()
    for host in cluster.hosts:

        def record_vote(peer, message, send=host.send):
            if type(message) is TaggedVote:
                tagged_votes.add((message.signer, message.statement))
            send(peer, message)

        host.send = record_vote
    count_missed_rounds(cluster)
    committee, counts = cluster.committee, []
    for site_index, site in enumerate(cluster.sites):
        mac_keys = [MacKey(site.key, card.signing_key, committee.district) for card in committee.cards]
        for index, key, update in updates:
            if (index, key) == (site_index % committee.size, site.key.public_key) and not update.request:
                certificate = update.proof.certificate
                expected = {
                    item for item in certificate.signers if (item, certificate.statement) in tagged_votes
                }
                assert set(find_attesters(mac_keys, certificate, update.vote_tags)) == expected
                counts.append(len(expected))
    assert len(counts) >= 2 * len(cluster.sites)
    assert sum(counts) >= len(counts) * (committee.quorum - 1)


def test_voters_with_false_tags_cost_a_site_one_round_at_most(timed_cluster):
    cluster = timed_cluster
    for host in cluster.hosts[:3]:
        host.node._tags._compute_tags = lambda *_: np.ones((len(cluster.sites), TAG_SIZE), np.uint8)
    # Otherwise one site's check would serve all of them.
    for site in cluster.sites:
        site.client.verifier = Verifier(cluster.genesis)
    assert count_missed_rounds(cluster) <= 1
    assert {voter for site in cluster.sites for voter in site.client._signed_voters} == {0, 1, 2}


def strip_row(update):
    return structs.replace(update, schedule_row=None) if type(update) is Update else update


def hide_end_of_solve(update):
    return update if update.request else None


def hide_binding(update):
    schedule = get_header(update).outcome.schedule
    return None if schedule and schedule.binding_interval is not None else update


def hide_solve_of_held_site(_update):
    return None


@pytest.mark.parametrize("rewrite", [strip_row, hide_end_of_solve, hide_binding, hide_solve_of_held_site])
def test_site_gets_its_row_although_only_its_last_standby_is_honest(create_cluster, rewrite):
    cluster = create_cluster(validator_count=10, latency_ms=0.5, host_class=TimedHost, site_class=TimedSite)
    with connect_sites(cluster):
        site = cluster.sites[1]
        site.is_silent = rewrite is hide_solve_of_held_site
        for index in site.client.links.order[: cluster.committee.max_faulty]:
            host = cluster.hosts[index]

            def send_to_client(session, message, send=host.send_to_client):
                is_exempt = session.remote_key != site.key.public_key or type(message) is WitnessRequest
                if is_exempt or (message := rewrite(message)):
                    send(session, message)

            host.send_to_client = send_to_client
        wait_until(cluster, "the first schedule", SOLVE_TIMEOUT_MS, lambda: cluster.ledger.schedules)
        cluster.scheduler.run_for(1.1 * ROW_TIMEOUT_MS)
        assert site.client.row.binding_interval is not None
        assert site.client.row.row.is_held == site.is_silent


def test_standbys_keep_acting_for_a_relay_that_is_up_but_behind(timed_cluster):
    cluster, laggard = timed_cluster, timed_cluster.hosts[5]
    laggard.node.receive_from_peer = lambda *_: None
    run_to_height(cluster, cluster.ledger.height + 8)
    peers = cluster.hosts[0].node.peers
    assert (peers.down_indexes, peers.find_failing_relays(-FOREVER_MS)) == (set(), {5})
    del laggard.node.receive_from_peer
    wait_until(cluster, "it relays again", 3000, lambda: not peers.find_failing_relays(-FOREVER_MS))


def test_peer_that_keeps_going_down_causes_few_updates(timed_cluster):
    cluster, standby, duration_ms = timed_cluster, timed_cluster.hosts[5], 500
    updates, height = record_updates(cluster), cluster.ledger.height
    for _ in range(duration_ms // 4):
        for change_state in (standby.disconnect_peer, standby.connect_peer):
            for peer in (1, 2, 3):
                change_state(peer)
            cluster.scheduler.run_for(2)
    counts = Counter(key for index, key, update in updates if index == 5 and update.is_acting_relay)
    assert (
        0
        < max(counts.values())
        <= duration_ms / MIN_RANKING_INTERVAL_MS / 2 + cluster.ledger.height - height + 1
    )


def test_terms_of_down_leaders_need_one_complaint(create_cluster):
    cluster = create_cluster(validator_count=13, min_round_count=24)
    run_to_height(cluster, 4)
    transmissions = record_messages(cluster)
    for host in cluster.hosts[3::-1]:
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, cluster.ledger.height + 2)
    complaints = {message.complaint_terms for _, _, message in transmissions if type(message) is Status}
    assert range(4) in complaints
    assert cluster.get_leader().index == 4


def test_bare_quorum_ends_a_term_at_once_if_one_of_them_has_voted_nullify(create_cluster):
    cluster = create_cluster(validator_count=7, min_round_count=100)
    for host in cluster.hosts[-2:]:
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 4)
    # Only this validator sees f + 1 complaints.
    for index in (4, 5, 6):
        cluster.hosts[1].node.simplex.set_complaint(index, range(1))
    wait_until(cluster, "the next term", MIN_TIMEOUT_MS / 2, lambda: cluster.hosts[2].node.simplex.term == 1)


def test_validator_is_never_silent_for_more_than_a_status_interval(create_cluster):
    """Its peers rely on that. Statuses are sparse while rounds advance, and these stop without warning."""
    cluster = create_cluster(validator_count=7, min_round_count=100)
    run_to_height(cluster, 2)
    sent_times_ms, gaps_ms = {}, []

    def record_gap(sender, receiver, _message):
        now_ms = cluster.scheduler.now_ms
        gaps_ms.append(now_ms - sent_times_ms.get((sender, receiver), now_ms))
        sent_times_ms[sender, receiver] = now_ms
        return 0.0

    cluster.network.conditions.append(record_gap)
    run_to_height(cluster, 20)
    for site in cluster.sites:
        for session in site.sessions:
            session.is_cut = True
    cluster.scheduler.run_for(900)
    assert STATUS_INTERVAL_MS / 2 < max(gaps_ms) < STATUS_INTERVAL_MS + 5


class StallingLeader(Adversary):
    def rewrite_message(self, peer, message):
        return [] if type(message) is BlockProposal else [message]


class WithholdingRelay(Adversary):
    def rewrite_message(self, peer, message):
        is_withheld = type(message) is BatchMessage and peer != self.node.simplex.leader
        return [] if is_withheld else [message]


@pytest.mark.parametrize(
    "adversaries", [{0: [StallingLeader]}, {1: [WithholdingRelay]}], ids=["leader", "relay"]
)
def test_solve_ends_although_a_bare_quorum_is_wrongly_trusted(create_cluster, adversaries):
    cluster = create_cluster(validator_count=7, adversaries=adversaries)
    cluster.scheduler.run_for(50)
    for host in cluster.hosts[-2:]:
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    wait_until(cluster, "the first schedule", 20 * MIN_TIMEOUT_MS, lambda: cluster.ledger.schedules)
    assert cluster.hosts[2].node.pacemaker.is_quorum_bare


@pytest.mark.parametrize(
    ("timed_cluster", "timeout_ms"),
    [({"bid_signatures_ms": 0}, 1000), ({}, 1500)],
    indirect=["timed_cluster"],
)
def test_resumed_validators_catch_up_although_their_sources_are_paused_next(timed_cluster, timeout_ms):
    """Checking the bids' signatures adds 36 ms to each of about 14 blocks that they execute."""
    cluster, resumed_hosts = timed_cluster, timed_cluster.hosts[7:]
    sources = set()
    for host in cluster.hosts:

        def transmit(peer, message, frame, transmit=host.transmit):
            receiver = cluster.hosts[peer]
            if (
                type(message) is SyncRequest
                and receiver not in resumed_hosts
                and len(sources) < len(resumed_hosts)
            ):
                sources.add(receiver)
                receiver.is_paused = True
            # A paused validator gets only statuses, as if its pool had evicted the rest.
            if not receiver.is_paused or type(message) is Status:
                transmit(peer, message, frame)

        host.transmit, host.is_paused = transmit, host in resumed_hosts
    run_to_height(cluster, cluster.ledger.height + 10)
    for host in resumed_hosts:
        host.resume()
    wait_until(cluster, "three sources are paused", 1000, lambda: len(sources) == len(resumed_hosts))
    assert all(host.node.peers.get_quorum_round_trip_ms() < 50 for host in resumed_hosts)
    height = cluster.ledger.height
    wait_until(cluster, "two more blocks", timeout_ms, lambda: cluster.ledger.height >= height + 2)
