"""Transient faults. Each takes the cluster and a duration, and has ended by itself after that duration."""

from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator import messages

HOUR_MS = 3_600_000
MESSAGE_TYPES = (
    messages.BlockProposal,
    messages.BatchMessage,
    messages.Acknowledgement,
    messages.Status,
    messages.SyncResponse,
)


def add_condition(cluster, duration_ms, condition):
    def remove_condition():
        cluster.network.conditions.remove(condition)
        if cluster.random.random() < 0.5:
            cluster.network.reset_damaged_links()

    cluster.network.conditions.append(condition)
    cluster.scheduler.call_later(duration_ms, remove_condition)


def block_messages(cluster, duration_ms, is_blocked):
    """Blocked messages are either all lost, or all delivered late as after a retransmission."""
    scheduler = cluster.scheduler
    end_ms, is_lossy = scheduler.now_ms + duration_ms, cluster.random.random() < 0.6

    def condition(sender, receiver, message):
        if not is_blocked(sender, receiver, message):
            return 0.0
        return None if is_lossy else end_ms - scheduler.now_ms

    add_condition(cluster, duration_ms, condition)


def draw_host(cluster):
    return cluster.get_leader() if cluster.random.random() < 0.5 else cluster.random.choice(cluster.hosts)


def draw_hosts(cluster):
    """Sizes near the protocol's thresholds are the likeliest."""
    size, max_faulty = cluster.committee.size, cluster.committee.max_faulty
    count = cluster.random.choice([1, max_faulty, max_faulty + 1, size // 2, size - max_faulty, size - 1])
    return cluster.random.sample(cluster.hosts, count)


def partition_network(cluster, duration_ms):
    side = set(draw_hosts(cluster))
    block_messages(cluster, duration_ms, lambda sender, receiver, _: (sender in side) != (receiver in side))


def split_district(cluster, duration_ms):
    """Sites are on both sides, and resend all that they have during the split."""
    network, scheduler, random = cluster.network, cluster.scheduler, cluster.random
    network.split(
        draw_hosts(cluster) + [site for site in cluster.sites if random.random() < 0.5], duration_ms
    )
    for site in cluster.sites:
        scheduler.call_later(duration_ms * random.random(), site.resend_history)
    scheduler.call_later(duration_ms, network.heal_split, duration_ms)


def partition_one_way(cluster, duration_ms):
    side = set(draw_hosts(cluster))
    block_messages(cluster, duration_ms, lambda sender, receiver, _: sender in side and receiver not in side)


def block_message_type(cluster, duration_ms):
    receivers, message_type = set(draw_hosts(cluster)), cluster.random.choice(MESSAGE_TYPES)
    block_messages(
        cluster,
        duration_ms,
        lambda _, receiver, message: isinstance(message, message_type) and receiver in receivers,
    )


def hide_certificates(cluster, duration_ms):
    """Only some validators see one kind of certificate form, and the others cannot fetch it."""
    receivers, kind = set(draw_hosts(cluster)), cluster.random.choice(list(VoteKind))

    def is_blocked(_, receiver, message):
        is_vote = isinstance(message, Vote) and message.statement.kind == kind
        return receiver in receivers and (is_vote or type(message) is messages.SyncResponse)

    block_messages(cluster, duration_ms, is_blocked)


def lose_messages(cluster, duration_ms):
    random, probability = cluster.random, cluster.random.uniform(0.01, 0.4)
    add_condition(cluster, duration_ms, lambda *_: None if random.random() < probability else 0.0)


def delay_messages(cluster, duration_ms):
    random, max_delay_ms = cluster.random, cluster.random.choice([10, 50, 500])
    cluster.network.is_reordering = random.random() < 0.7
    add_condition(cluster, duration_ms, lambda *_: max_delay_ms * random.random() ** 4)


def reset_connections(cluster, duration_ms):
    for link in cluster.network.list_links():
        if cluster.random.random() < 0.5:
            cluster.network.close(link, max_notice_ms=duration_ms)


def pause_host(cluster, duration_ms):
    host, scheduler = draw_host(cluster), cluster.scheduler
    end_ms = scheduler.now_ms + duration_ms
    host.paused_until_ms = max(host.paused_until_ms, end_ms)
    add_condition(
        cluster, duration_ms, lambda _, receiver, __: end_ms - scheduler.now_ms if receiver is host else 0.0
    )


def skew_clock(cluster, duration_ms):
    host, skew_ms = draw_host(cluster), cluster.random.choice([-HOUR_MS, -5000, -2500, 2500, 5000, HOUR_MS])
    _set_skew(cluster, host, skew_ms, duration_ms)


def advance_quorum_clocks(cluster, duration_ms):
    """As a shared time server does. The ledger can then stay an hour ahead of the corrected clocks."""
    for host in cluster.random.sample(cluster.hosts, cluster.committee.quorum):
        _set_skew(cluster, host, HOUR_MS, duration_ms)


def _set_skew(cluster, host, skew_ms, duration_ms):
    host.clock.skew_ms = skew_ms
    cluster.scheduler.call_later(duration_ms, setattr, host.clock, "skew_ms", cluster.draw_clock_skew_ms())


def halt_for_hours(cluster, duration_ms):
    block_messages(cluster, duration_ms, lambda *_: True)
    cluster.scheduler.call_later(duration_ms / 2, cluster.advance_clocks, 3 * HOUR_MS, True)


def crash_host(cluster, duration_ms):
    draw_host(cluster).crash(loses_power=cluster.random.random() < 0.7, restart_delay_ms=duration_ms)


def crash_between_writes(cluster, duration_ms):
    for host in draw_hosts(cluster):
        host.disk.fail_after(cluster.random.randrange(20))
        cluster.scheduler.call_later(duration_ms, host.disk.fail_after, None)


def cut_all_power(cluster, duration_ms):
    for host in cluster.hosts:
        host.crash(restart_delay_ms=duration_ms * cluster.random.random())


def crash_during_boot(cluster, duration_ms):
    host = draw_host(cluster)
    host.crash(restart_delay_ms=duration_ms / 4)
    host.disk.fail_after(cluster.random.randrange(6))
    cluster.scheduler.call_later(duration_ms, host.disk.fail_after, None)


TRANSIENT_FAULTS = (
    partition_network,
    split_district,
    partition_one_way,
    block_message_type,
    hide_certificates,
    lose_messages,
    delay_messages,
    reset_connections,
    pause_host,
    skew_clock,
    advance_quorum_clocks,
    halt_for_hours,
    crash_host,
    crash_between_writes,
    cut_all_power,
    crash_during_boot,
)
