"""Steps of scenarios in which validators lose their disks, and of the owners who then recover the ledger."""

from gridquorum.validator.hosting.health import HealthTracker

OWNER_POLL_MS = 500.0


def lose_disks(cluster, hosts, backups=None):
    for host in hosts:
        host.crash(restart_delay_ms=500 * cluster.random.random())
        host.disk.restore(backups[host]) if backups and host in backups else host.disk.wipe()
        cluster.votes.record_damage(host, may_go_unnoticed=False)


def list_causes(host):
    return {problem.code: problem.cause for problem in HealthTracker(host.node).list_problems(1 << 40)}


def accept_loss(cluster, hosts=None):
    """Until a recovery, each owner accepts its validator's height whenever that reports a possible loss."""
    recovery_count = len(cluster.ledger.recoveries)

    def poll_status():
        for host in hosts or cluster.hosts:
            if host.node and (parent := host.node.loss_recovery.parent):
                host.accept_height(parent.context.height)
        if len(cluster.ledger.recoveries) == recovery_count or not all(
            host.node and host.node.simplex.is_voting for host in cluster.hosts
        ):
            cluster.scheduler.call_later(OWNER_POLL_MS, poll_status)

    poll_status()
