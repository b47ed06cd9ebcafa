"""What must happen once only the Byzantine validators still misbehave."""

from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.simulator.checkers import CheckError

RECOVERY_TIMEOUT_MS = 30_000.0
SOLVE_TIMEOUT_MS = 60_000.0
HISTORY_TIMEOUT_MS = 60_000.0
HANDOVER_WAIT_MS = 200.0


def wait_until(cluster, description, timeout_ms, predicate):
    if not cluster.scheduler.run_until(predicate, timeout_ms):
        states = "".join(f"\n  {_describe_host(host)}" for host in cluster.hosts)
        raise CheckError(f"no progress: not within {timeout_ms:.0f} ms: {description}{states}")


def _describe_host(host):
    prefix = f"{host.name} ({type(host).__name__}{'' if host.is_honest else ', Byzantine'})"
    if host.node is None:
        return f"{prefix} is down"
    store, timeout_ms = host.node.store, host.node.pacemaker.timeout_ms
    details = f"floor {store.voting_floor}, gap {store.get_gap()}, timeout {timeout_ms:.0f} ms"
    return f"{prefix}: {host.node.get_status()}, {details}"


def check_progress(cluster):
    check_recovery(cluster)
    _advance_clocks_to_ledger(cluster)
    check_next_solve(cluster)
    for host in cluster.honest_hosts:
        wait_until(
            cluster,
            f"{host.name} holds the whole history",
            HISTORY_TIMEOUT_MS,
            lambda host=host: not host.node.store.get_gap() and cluster.ledger.check_history(host),
        )
        host.memory.check_all()


def check_recovery(cluster):
    """Every honest validator catches up and can vote, and every site gets a new reading saved."""
    height = cluster.ledger.height
    reading_counts = {site: site.receipted_reading_count for site in cluster.sites}
    wait_until(
        cluster,
        f"every honest validator is voting above height {height}",
        RECOVERY_TIMEOUT_MS,
        lambda: all(
            host.node and host.node.simplex.is_voting and host.node.chain.height > height
            for host in cluster.honest_hosts
        ),
    )
    for site in cluster.sites:
        site.submit_reading()
    wait_until(
        cluster,
        "every site gets a receipt for a reading",
        RECOVERY_TIMEOUT_MS,
        lambda: all(site.receipted_reading_count > count for site, count in reading_counts.items()),
    )


def _advance_clocks_to_ledger(cluster):
    """A ledger that is ahead has already solved for the clocks' next interval."""
    lead_ms = cluster.ledger.headers[cluster.ledger.height].context.time_ms - cluster.scheduler.time_ms
    if lead_ms > MINUTE_MS:
        cluster.coverage["ledgers_ahead"] += 1
        wait_until(cluster, "the open solve ends", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
        cluster.advance_clocks(lead_ms + INTERVAL_MS, includes_monotonic=True)
        check_recovery(cluster)


def check_next_solve(cluster):
    """The next interval's solve publishes a schedule with a bid of every honest site."""
    wait_until(cluster, "the open solve ends", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    _hand_over_to_adversary(cluster)
    for host in cluster.hosts:
        host.attack_next_solve()
    first_interval = cluster.start_next_interval()
    schedules = cluster.ledger.schedules
    wait_until(cluster, "a schedule is published", SOLVE_TIMEOUT_MS, lambda: first_interval in schedules)
    for site, row in zip(cluster.sites, schedules[first_interval], strict=True):
        if row.round == 0 and site.key.public_key not in cluster.dishonest_keys:
            raise CheckError(f"site {site.index} was kept out of the schedule from interval {first_interval}")


def _hand_over_to_adversary(cluster):
    """Honest leaders resign, as they do for a validator that has rejoined, until an adversary leads.

    Its earlier failures are forgotten, so that it is not skipped.
    """
    for node in filter(None, (host.node for host in cluster.hosts)):
        node.leader_monitor._reputation._last_skipped_terms.clear()
    for _ in cluster.hosts if cluster.settings.adversaries else ():
        leader = cluster.get_leader()
        if not leader.is_honest:
            return
        view = cluster.committee.get_next_term_start(leader.node.simplex.view)
        leader.node.leader_monitor.record_voting_floor(leader.index, view, leader.clock.get_monotonic_ms())
        leader.queue_step()
        cluster.scheduler.run_until(
            lambda leader=leader: cluster.get_leader() is not leader, HANDOVER_WAIT_MS
        )
