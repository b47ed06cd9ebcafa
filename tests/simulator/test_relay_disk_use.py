"""A faulty validator adds no more to the ledger than the quotas allow, and takes none from another key."""

import pytest

from gridquorum.market.membership.quotas import BURST_BYTES, BYTES_PER_SECOND, compute_shared_limits
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, sign_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading, Rejoin, ResendRequest
from gridquorum.storage.inspection import measure_disk_usage
from gridquorum.storage.store import StoreLimits
from gridquorum.validator.batches.dissemination import EXPIRY_BLOCK_COUNT
from gridquorum.validator.execution import execute_batches, execute_genesis
from gridquorum.validator.messages import BatchMessage, BlockProposal, Greeting
from tests.simulator.adversaries.base import Adversary
from tests.simulator.adversaries.disk_filler import UNKNOWN_KEY, DiskFiller
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.disk_faults import wipe_disk
from tests.simulator.district import get_key
from tests.simulator.losses import lose_disks
from tests.simulator.run import run_seed
from tests.simulator.scripting import drop_messages, heal_network, run_to_height
from tests.simulator.timing.timed_site import TimedSite, connect_sites

RELAY, BATCH_COUNT, BATCH_ENTRY_COUNT = 3, 50, 20


def test_faulty_relay_cannot_store_more_than_a_keys_quota(create_cluster):
    cluster = create_cluster(validator_count=4, min_round_count=60, adversaries={RELAY: [Adversary]})
    relay, ledger = cluster.hosts[RELAY], cluster.ledger
    entry = sign_entry(Dispute(1, "\U0001f600" * 990), relay.key, cluster.committee.district)
    for number in range(1, BATCH_COUNT + 1):
        for peer in relay.peers:
            relay.inject_message(peer, BatchMessage(Batch(RELAY, number, (entry.data,) * BATCH_ENTRY_COUNT)))
        height = ledger.height
        wait_until(cluster, "the next block", 10_000, lambda height=height: ledger.height > height)
    store = cluster.hosts[0].node.store
    batches = [
        item for height in range(1, store.height + 1) for item in store.read_block(height).block.batches
    ]
    stored_size = len(entry.data) * sum(batch.entry_bytes.count(entry.data) for batch in batches)
    assert stored_size < 1.25 * BURST_BYTES


def list_stored_blocks(host):
    store = host.node.store
    return [store.read_block(height).block for height in range(1, store.height + 1)]


@pytest.mark.parametrize("filler_index", [0, RELAY], ids=["leader", "relay"])
def test_flood_is_bounded_and_its_blocks_replay_on_an_empty_disk(create_cluster, filler_index):
    cluster = create_cluster(validator_count=7, adversaries={filler_index: [DiskFiller]})
    filler = cluster.hosts[filler_index]
    cluster.scheduler.run_for(40_000)
    blocks = list_stored_blocks(cluster.hosts[1])
    shared, elapsed_s = compute_shared_limits(len(cluster.sites)), 40
    max_bytes = BURST_BYTES + BYTES_PER_SECOND * elapsed_s + MAX_ENTRY_SIZE
    max_bytes += 2 * (shared.burst_bytes + shared.bytes_per_second * elapsed_s + MAX_ENTRY_SIZE)
    stored_bytes = sum(item.size for block in blocks for item in block.batches if item.relay == filler_index)
    assert shared.burst_bytes < stored_bytes < max_bytes < filler.sent_bytes / 3
    executed = execute_genesis(cluster.genesis)
    for block in blocks:
        executed = execute_batches(executed.state, block.header.context, block.batches)
        assert executed.block == block
    wipe_disk(cluster, 1000)
    check_progress(cluster)


def test_resent_entry_gets_its_verdict_during_a_flood(create_cluster):
    cluster = create_cluster(
        validator_count=4, adversaries={RELAY: [DiskFiller]}, site_class=TimedSite, site_count=4
    )
    with connect_sites(cluster):
        cluster.scheduler.run_for(20_000)
        reading = Reading(1, cluster.scheduler.time_ms, (1, 1, 1, 1), ZERO_DIGEST)
        entry = sign_entry(reading, get_key("meter", 0), cluster.committee.district)
        # The second submission is that of a client whose relay has withheld the first receipt.
        for _ in range(2):
            result = cluster.sites[0].client.submit(entry)
            wait_until(cluster, "the reading has a receipt", 20_000, result.done)
            cluster.scheduler.run_for(3000)
    assert result.result().rejection == Reason.DUPLICATE and result.result().is_saved
    payloads = [entry.payload for block in list_stored_blocks(cluster.hosts[0]) for entry in block.entries]
    assert payloads.count(reading) == 2
    assert sum(isinstance(payload, ResendRequest) for payload in payloads) == 1


@pytest.mark.parametrize("seed", range(2))
def test_flood_is_survived_beside_other_faults(seed):
    assert run_seed(seed, 4, adversaries={seed: [DiskFiller]}).coverage["schedules"] >= 1


@pytest.mark.parametrize("is_reconnected", [False, True])
def test_relay_that_fetches_a_filtered_block_drops_its_batch_and_accuses_nobody(
    create_cluster, is_reconnected
):
    """The fetched block does not name the relay's batch. It expires, or a new connection repeats it once."""
    cluster = create_cluster(min_round_count=60)
    run_to_height(cluster, 5)
    relay, committee = cluster.hosts[RELAY], cluster.committee
    drop_messages(cluster, lambda _, receiver, message: receiver is relay and type(message) is BlockProposal)
    entries = [sign_entry(Dispute(1, ""), key, committee.district) for key in (relay.key, UNKNOWN_KEY)]
    for entry in entries:
        relay.node._intake.submit_own_entry(entry)

    def count_copies():
        return sum(block.entries.count(entries[0]) for block in list_stored_blocks(relay))

    def is_pooled():
        return any(
            entries[1] in item.batch.entries for item in relay.node.dissemination.pool.batches.values()
        )

    wait_until(cluster, "the relay has fetched the block", 5000, count_copies)
    assert is_pooled()
    heal_network(cluster) if is_reconnected else cluster.network.conditions.clear()
    run_to_height(cluster, cluster.ledger.height + EXPIRY_BLOCK_COUNT + 2)
    assert not is_pooled() and not relay.node.relay._list_other_weights()
    assert count_copies() == 1 + is_reconnected
    assert {committee.get_term(view) for view in cluster.votes.views} == {0}


def test_rejoin_that_a_snapshot_has_skipped_is_signed_anew(create_cluster):
    """A flood leaves no room for a copy of the first Rejoin."""
    cluster = create_cluster(validator_count=7, checkpoint_block_count=4, adversaries={6: [DiskFiller]})
    cluster.scheduler.run_for(10_000)
    host = cluster.hosts[RELAY]
    drop_messages(cluster, lambda _, receiver, message: receiver is host and type(message) is not Greeting)
    lose_disks(cluster, [host])

    def list_rejoins():
        entries = (entry for block in list_stored_blocks(cluster.hosts[0]) for entry in block.entries)
        return list({entry.payload: None for entry in entries if isinstance(entry.payload, Rejoin)})

    wait_until(cluster, "the first Rejoin is finalized", 20_000, list_rejoins)
    run_to_height(cluster, cluster.ledger.height + 80)
    heal_network(cluster)
    wait_until(cluster, "the validator has rejoined", 20_000, lambda: not host.node.recovery.has_lost_votes)
    assert cluster.coverage["install_snapshot_calls"] and len(list_rejoins()) == 2


def test_log_drops_discarded_entries_before_their_archive_segment_is_full(create_cluster):
    limits = StoreLimits(log_segment_bytes=1 << 16)
    cluster = create_cluster(store_limits=limits, adversaries={RELAY: [DiskFiller]})
    cluster.scheduler.run_for(60_000)
    host = cluster.hosts[0]
    assert host.node.store.height < limits.archive_block_count
    assert measure_disk_usage(host.disk.device).working_bytes < cluster.hosts[RELAY].sent_bytes / 4
