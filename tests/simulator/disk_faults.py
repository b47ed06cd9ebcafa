"""Faults that destroy synced data. They strike only while at most f validators are then faulty."""

from tests.simulator.faults import draw_host


def damage_disk(cluster, host, duration_ms, damage, may_go_unnoticed):
    cluster.damaged_hosts = {other for other in cluster.damaged_hosts if not _has_recovered(other)}
    faulty_indexes = cluster.byzantine_indexes | {other.index for other in (host, *cluster.damaged_hosts)}
    if len(faulty_indexes) > cluster.committee.max_faulty:
        return
    cluster.coverage["damaged_disks"] += 1
    cluster.damaged_hosts.add(host)
    host.crash(restart_delay_ms=duration_ms / 2)
    host.disk.fail_after(None)
    damage()
    cluster.votes.record_damage(host, may_go_unnoticed)
    if cluster.random.random() < 0.3:
        host.disk.fail_after(cluster.random.randrange(30))
        cluster.scheduler.call_later(duration_ms, host.disk.fail_after, None)


def _has_recovered(host):
    node = host.node
    return (
        node
        and node.simplex.is_voting
        and not node.vote_log.is_term_sync_due
        and host not in host.cluster.votes.suspected_hosts
        and not node.store.get_gap()
        and host.cluster.ledger.check_history(host)
    )


def wipe_disk(cluster, duration_ms):
    host = draw_host(cluster)
    damage_disk(cluster, host, duration_ms, host.disk.wipe, may_go_unnoticed=False)


def corrupt_disk(cluster, duration_ms):
    """Damage to the last synced record looks like a torn write, and then it is a rollback."""
    host = draw_host(cluster)
    damage_disk(cluster, host, duration_ms, host.disk.corrupt_byte, may_go_unnoticed=True)


def roll_back_disk(cluster, duration_ms):
    host = draw_host(cluster)
    backup = host.disk.device.copy()
    cluster.scheduler.call_later(
        duration_ms / 2, damage_disk, cluster, host, duration_ms / 2, lambda: host.disk.restore(backup), True
    )


DISK_FAULTS = (wipe_disk, corrupt_disk, roll_back_disk)
