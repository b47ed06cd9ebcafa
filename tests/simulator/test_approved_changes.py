"""What validators do when an upgrade or many joins have been approved."""

from gridquorum.protocol.changes import Proposal, SiteJoin, Upgrade
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.validator.limits import Limits
from tests.membership.changing_district import create_site_card
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.district import get_key
from tests.simulator.faults import HOUR_MS
from tests.simulator.handover import drop_handover_finalize_votes

TIMEOUT_MS = 60_000


def approve_changes(cluster, changes):
    for index, change in enumerate(changes):
        proposal, site = (
            Proposal(change, cluster.scheduler.time_ms + HOUR_MS),
            cluster.sites[index % len(cluster.sites)],
        )
        for owner in range(cluster.committee.quorum):
            site.submit_entry(
                sign_entry(proposal, get_key("operator", owner), cluster.committee.district), site.sessions
            )


def test_all_validators_stop_at_the_upgrade_although_its_finalization_was_lost(create_cluster):
    cluster = create_cluster()
    check_progress(cluster)
    drop_handover_finalize_votes(cluster, view_count=2)
    upgrade = Upgrade(RULES_VERSION + 1, "next", 0)
    approve_changes(cluster, [upgrade])
    wait_until(
        cluster, "the upgrade", TIMEOUT_MS, lambda: all(host.node.committee.epoch for host in cluster.hosts)
    )
    (height,) = cluster.epochs.handover_heights
    for host in cluster.hosts[:2]:
        host.crash(restart_delay_ms=100)
    cluster.start_next_interval()
    end_ms = cluster.scheduler.now_ms + 10_000
    wait_until(cluster, "the end", TIMEOUT_MS, lambda: cluster.scheduler.now_ms > end_ms)
    assert cluster.ledger.height == height
    for host in cluster.hosts:
        assert host.node.chain.tip.header.outcome.handover == upgrade
        assert host.node.store.read_snapshot()[0] == height
        assert (host.node.get_status().is_serving, host.node.get_status().is_voting) == (True, False)


def test_limits_grow_with_the_sites_that_join(create_cluster):
    cluster = create_cluster()
    check_progress(cluster)
    node, first_index = cluster.hosts[0].node, len(cluster.sites)
    for start in range(first_index, first_index + 60, 20):
        approve_changes(
            cluster,
            [SiteJoin(create_site_card(f"new-{index}", feeder=None)) for index in range(start, start + 20)],
        )
        wait_until(cluster, "the joins", TIMEOUT_MS, lambda start=start: len(node.roster.sites) == start + 20)
    expected = Limits(first_index + 60, cluster.committee.size)
    assert node.limits.max_block_bytes == expected.max_block_bytes
    assert node.relay._budget._entries.get_level(1e12) == expected.relay_entry_burst
