"""A running validator's view of itself, with the cause and cure of each problem."""

import statistics
from typing import Final

import msgspec

from gridquorum.network import Clock
from gridquorum.validator.node import Node
from gridquorum.validator.voting.proposals import MAX_CLOCK_SKEW_MS

# Half of the skew at which votes are refused, so that the warning comes first.
MAX_HEALTHY_CLOCK_OFFSET_MS: Final = MAX_CLOCK_SKEW_MS // 2
# A solve finalizes dozens of blocks between two reports of a peer.
MAX_HEALTHY_LAG_BLOCK_COUNT: Final = 32
MIN_HEALTHY_FREE_BYTES: Final = 1 << 30
MAX_REPORT_AGE_MS: Final = 2000


class Health(msgspec.Struct, frozen=True):
    name: str
    index: int
    height: int
    view: int
    leader: str
    is_voting: bool
    connected_peer_count: int
    # Of the schedule in force.
    schedule_solve: int | None
    # This clock minus the median of the peers' clocks.
    clock_offset_ms: int | None
    unreachable_validators: list[str]
    # By a code that stays the same while the problem lasts.
    problems: dict[str, str]


def assess_health(node: Node, clock: Clock, free_bytes: int) -> Health:
    status, committee, now_ms = node.get_status(), node.committee, clock.get_monotonic_ms()
    reports = {
        index: (peer.status, now_ms - peer.status_ms)
        for index, peer in node.peers.by_index.items()
        if peer.is_connected and peer.status and now_ms - peer.status_ms < MAX_REPORT_AGE_MS
    }
    offsets_ms = [clock.get_time_ms() - report.time_ms - age_ms for report, age_ms in reports.values()]
    offset_ms = round(statistics.median(offsets_ms)) if offsets_ms else None
    # At least one of the f + 1 highest reports is honest.
    peer_heights = sorted((report.height for report, _ in reports.values()), reverse=True)
    lag = max(peer_heights[committee.max_faulty :], default=0) - status.height

    problems = {}
    if len(reports) + 1 < committee.quorum:
        problems["no_quorum"] = (
            f"only {len(reports)} other validators are reachable, and a quorum needs {committee.quorum - 1}; "
            "check that they run with the same genesis, and that firewalls pass the ports on their cards"
        )
    if not node.recovery.has_seat:
        problems["no_seat"] = (
            f"the seat is another key's in epoch {committee.epoch}; a successor votes once it has caught up, "
            "and a validator that has been replaced can be stopped"
        )
    elif node.recovery.has_lost_votes:
        problems["rejoining"] = (
            "the data directory is new, old or damaged, so this validator votes only after the others have "
            "finalized its rejoin; at the founding, stop it, remove the directory and run `validator init`"
        )
    elif not status.is_voting and not problems:
        problems["not_voting"] = "this validator votes from the next term on; wait"
    if lag > MAX_HEALTHY_LAG_BLOCK_COUNT:
        problems["catching_up"] = f"this validator is fetching the {lag:,} blocks that it lacks; wait"
    if offset_ms is not None and abs(offset_ms) > MAX_HEALTHY_CLOCK_OFFSET_MS:
        direction = "ahead of" if offset_ms > 0 else "behind"
        problems["clock_skew"] = (
            f"this clock is {abs(offset_ms) / 1000:.1f} s {direction} the others', "
            f"and votes stop at {MAX_CLOCK_SKEW_MS / 1000:g} s; synchronize it with NTP"
        )
    if free_bytes < MIN_HEALTHY_FREE_BYTES:
        problems["disk_space"] = (
            f"the disk has {free_bytes >> 20} MiB free; enlarge it or run `validator move-segments`"
        )
    schedule = node.chain.tip.state.schedule
    return Health(
        name=committee.cards[node.index].name,
        index=node.index,
        height=status.height,
        view=status.view,
        leader=committee.cards[status.leader].name,
        is_voting=status.is_voting,
        connected_peer_count=len(reports),
        schedule_solve=None if schedule is None else schedule.plan.solve,
        clock_offset_ms=offset_ms,
        unreachable_validators=[committee.cards[i].name for i in node.peers.by_index if i not in reports],
        problems=problems,
    )
