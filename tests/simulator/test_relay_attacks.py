"""Byzantine relays must not remove an honest leader or keep honest batches out."""

from functools import partial

import pytest
from msgspec.structs import replace

from gridquorum.protocol.votes import Vote
from gridquorum.validator.batches import pool
from gridquorum.validator.batches.dissemination import MAX_FETCH_COUNT
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.messages import BatchMessage, BatchRequest, Omission
from gridquorum.validator.timer import Timer
from tests.known_bugs import mark_known_bug
from tests.simulator.adversaries.batch_spammer import BatchSpammer
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.adversaries.silent import Silent
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import drop_messages, record_messages, run_to_height
from tests.simulator.test_costly_blocks import EvidenceSpammer


def start_interval_between_proposals(cluster, timeout_ms):
    """The clock jump makes a proposal too old for a vote, until the leader's median of clocks has jumped."""
    leader = cluster.hosts[0].node
    wait_until(
        cluster, "no open proposal", timeout_ms, lambda: leader.chain.height and not leader.voter.has_proposal
    )
    first_interval, create_proposal = cluster.start_next_interval(), leader.proposer.create_proposal
    jump_ms = cluster.scheduler.time_ms
    leader.proposer.create_proposal = lambda timer: (
        create_proposal(timer) if timer.time_ms > jump_ms - MAX_CLOCK_SKEW_MS // 2 else None
    )
    return first_interval


def check_first_leader_publishes(cluster, timeout_ms=4000):
    first_interval = start_interval_between_proposals(cluster, timeout_ms)
    wait_until(cluster, "a schedule", timeout_ms, lambda: first_interval in cluster.ledger.schedules)
    assert [row.round > 0 for row in cluster.ledger.schedules[first_interval]] == [
        site.key.public_key not in cluster.dishonest_keys for site in cluster.sites
    ]
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


@pytest.mark.parametrize(("validator_count", "indexes"), [(4, [3]), (7, [5, 6])])
def test_voter_can_fetch_a_whole_block_of_withheld_batches(create_cluster, validator_count, indexes):
    cluster = create_cluster(
        validator_count=validator_count, adversaries={index: [BatchSpammer] for index in indexes}
    )
    cluster.scheduler.run_for(BatchSpammer.action_interval_ms + 1000)
    check_first_leader_publishes(cluster)
    store = cluster.hosts[0].node.store
    batch_count = max(len(store.read_block(height).block.batches) for height in range(1, store.height + 1))
    assert batch_count >= len(indexes) * pool.MAX_BATCHES_PER_RELAY


def test_batches_shown_to_one_validator_do_not_use_up_its_acknowledgements(create_cluster, monkeypatch):
    monkeypatch.setattr(pool, "MAX_ATTESTED_DIGESTS_PER_VALIDATOR", 1024)
    cluster = create_cluster(adversaries={3: [Silent]})
    relay = cluster.hosts[3]
    run_to_height(cluster, 1)
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules)

    def send_spam():
        for peer in relay.peers:
            relay.inject_message(peer, relay.create_batch())
        cluster.scheduler.call_later(5, send_spam)

    send_spam()
    cluster.scheduler.run_for(6000)
    check_first_leader_publishes(cluster)


@pytest.mark.parametrize(("validator_count", "indexes"), [(4, [3]), (7, [5, 6])])
def test_bid_that_passes_by_mac_at_some_validators_splits_nothing(create_cluster, validator_count, indexes):
    adversaries = {index: [MacSplitter] for index in indexes}
    cluster = create_cluster(validator_count=validator_count, site_count=4, adversaries=adversaries)
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    check_first_leader_publishes(cluster, timeout_ms=10_000)
    flags = [flag for header in cluster.ledger.headers.values() for flag in header.outcome.flags]
    assert {flag.site for flag in flags} == {3}


@pytest.mark.parametrize(
    "convinced_indexes",
    [
        pytest.param({0}, id="leader"),
        pytest.param(
            {1, 2},
            id="followers",
            marks=mark_known_bug("journal/bugs/bug-relay-shortens-followers-window.md"),
        ),
    ],
)
def test_bid_that_shortens_some_windows_does_not_replace_the_leader(create_cluster, convinced_indexes):
    """With the forged bid half of the sites are in, which ends the window; without it that takes 0.5 s."""
    cluster = create_cluster(site_count=4, adversaries={3: [MacSplitter]})
    cluster.hosts[3].draw_convinced_validators = lambda: convinced_indexes
    # The colluding site behaves in the first solve, while the sites connect.
    forge_bid = vars(cluster.sites[3]).pop("submit_entry")
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    cluster.scheduler.run_for(1000)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}
    cluster.sites[3].submit_entry = forge_bid
    for site in cluster.sites[1:3]:
        site.submit_entry = partial(cluster.scheduler.call_later, 1000, site.submit_entry)
    start_interval_between_proposals(cluster, 4000)
    ledger = cluster.ledger
    wait_until(cluster, "the solve opens", 4000, lambda: not cluster.is_idle)
    height = ledger.height
    wait_until(cluster, "its first round closes", 4000, lambda: ledger.height > height)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


def test_relay_cannot_retract_a_mac_by_evicting_its_batch(create_cluster):
    """The follower has acknowledged the batch, and the leader's copy comes without the follower's tag."""
    cluster = create_cluster(site_count=4, adversaries={3: [MacSplitter]})
    relay, follower = cluster.hosts[3], cluster.hosts[1]
    relay.draw_convinced_validators = lambda: {0, 1}
    evicted_digests = set()

    def evict_before_proposal(_, receiver, message):
        digests = relay.forged_digests.intersection(getattr(message, "batch_digests", ()))
        if receiver is not follower or not digests or evicted_digests:
            return 0.0
        evicted_digests.update(digests)
        for _ in range(pool.MAX_BATCHES_PER_RELAY):
            relay.inject_message(follower.index, relay.create_batch())
        return 20.0

    cluster.network.conditions.append(evict_before_proposal)
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    assert evicted_digests
    assert follower.node.simplex.term == 0


def test_leader_stops_requesting_a_reported_batch_that_nobody_holds(create_cluster):
    cluster = create_cluster()
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules)
    drop_messages(cluster, lambda _, __, message: isinstance(message, Vote))
    transmissions = record_messages(cluster)
    for host in cluster.hosts[1:3]:
        host.send(0, Omission((bytes(32),), is_confirmed=True))
    cluster.scheduler.run_for(5000)
    requests = [message for _, _, message in transmissions if message == BatchRequest((bytes(32),))]
    assert 2 <= len(requests) <= 2 * 2 * MAX_FETCH_COUNT


@pytest.mark.parametrize("is_late", [False, True])
def test_answers_to_requests_do_not_use_up_a_relays_budget(create_cluster, is_late):
    cluster = create_cluster(adversaries={3: [EvidenceSpammer]})
    run_to_height(cluster, 2)
    host, spam = cluster.hosts[0], cluster.hosts[3].create_evidence_batch(100)
    dissemination = host.node.dissemination
    for reporter in (1, 2):
        host.node.receive_from_peer(reporter, Omission((spam.digest,), is_confirmed=True))
    dissemination.fetch_omitted(1000.0, Timer(host.clock))
    if is_late:
        dissemination.start_term()
    for reporter in (1, 2):
        batch = replace(cluster.hosts[3].create_batch().batch, relay=reporter)
        for item in (spam, batch):
            host.node.receive_from_peer(reporter, BatchMessage(item))
        assert batch.digest in dissemination.pool.batches
