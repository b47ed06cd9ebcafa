"""A running validator's view of itself and of the ledger, with the cause and the remedy of each problem."""

from typing import Final

import msgspec

from gridquorum import market
from gridquorum.health.ledger import diagnose_ledger
from gridquorum.health.problems import Problem, ProblemCode, format_problems
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.outcome import SolveEnd, Trigger
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.hosting.recent_failures import MAX_FAILURE_SEARCH_BLOCK_COUNT, RecentFailures
from gridquorum.validator.messages import Status
from gridquorum.validator.node import Node
from gridquorum.validator.peers import IDLE_STATUS_INTERVAL_MS
from gridquorum.validator.voting.joint_recovery import is_non_voting
from gridquorum.validator.voting.witnesses import WITNESS_TIMEOUT_MS

# A solve finalizes dozens of blocks between two reports of a peer.
MAX_HEALTHY_LAG_BLOCK_COUNT: Final = 32
MIN_HEALTHY_FREE_BYTES: Final = 1 << 30
MAX_REPORT_AGE_MS: Final = 2000


class Health(msgspec.Struct, frozen=True):
    """What `validator status` prints."""

    name: str
    index: int
    height: int
    view: int
    leader: str
    is_voting: bool
    connected_peer_count: int
    # Of the schedule in force.
    schedule_solve: int | None
    # This clock minus the median of the validators' clocks.
    clock_offset_ms: int | None
    # Those that are not connected, or whose card's port does not lead to them.
    unreachable_validators: list[str]
    # Those whose key is in use in two processes.
    duplicated_validators: list[str]
    # By a code that stays the same while the problem lasts.
    problems: dict[str, str]
    # Blocks that it has neither stored nor moved. If that is no problem, no reachable validator serves them.
    missing_block_count: int = 0
    # With `loss_possible`: the height that `validator recover` takes. Its block may only be notarized.
    recovery_height: int | None = None


class HealthTracker:
    def __init__(self, node: Node) -> None:
        # Whether another process with this validator's keys answers at its card's address.
        self.is_displaced = False
        self._node = node
        # The height at which a block is overdue, and the monotonic time since which it is.
        self._stall: tuple[int, float] | None = None
        # The height and the time of the block that published the schedule in force.
        self._publication = (0, (node.genesis.first_interval - 1) * INTERVAL_MS)
        # The number of solves that have been checked for a failure, and the latest failed one.
        self._checked_solve_count = 0
        self._failed_solve: SolveEnd | None = None
        self._recent_failures = RecentFailures(node.store.read_header)

    def track_progress(self) -> None:
        """Call several times a second."""
        node = self._node
        state, height = node.chain.tip.state, node.chain.height
        lacks_quorum = self._count_voters() < node.committee.quorum
        is_block_due = (
            market.get_open_round(state) is not None
            or node.clock.get_time_ms() >= market.get_due_time_ms(state)
            or node.dissemination.has_obligations
            or lacks_quorum
        )
        if not is_block_due:
            self._stall = None
        elif self._stall is None or self._stall[0] != height:
            now_ms = node.clock.get_monotonic_ms()
            self._stall = (height, self._estimate_quorum_loss_ms(now_ms) if lacks_quorum else now_ms)

    def get_ledger_status(self) -> LedgerStatus:
        node, clock = self._node, self._node.clock
        self.track_progress()
        self._read_solve_results()
        time_ms, median_ms = clock.get_time_ms(), clock.get_median_clock_ms()
        self._recent_failures.read_new_headers(node.chain.height, time_ms)
        return LedgerStatus(
            time_ms,
            lead_ms=0 if median_ms is None else max(time_ms - median_ms, 0),
            stall_ms=round(clock.get_monotonic_ms() - self._stall[1]) if self._stall else 0,
            schedule_age_ms=max(time_ms - self._publication[1], 0) if node.chain.height else 0,
            failed_solve=self._failed_solve,
            failed_correction=self._recent_failures.get_failed_correction(time_ms),
        )

    def get_clock_skew_ms(self) -> int | None:
        median_ms = self._node.clock.get_median_clock_ms()
        return None if median_ms is None else self._node.clock.local.get_time_ms() - median_ms

    def list_problems(self, free_bytes: int) -> list[Problem]:
        problems = self._diagnose_connections() + self._diagnose_voting()
        if (lag := self._get_lag()) > MAX_HEALTHY_LAG_BLOCK_COUNT:
            cause = f"this validator is fetching the {lag:,} blocks that it lacks"
            problems.append(Problem(ProblemCode.CATCHING_UP, cause))
        else:
            problems += diagnose_ledger(self.get_ledger_status()) + self._diagnose_history()
        if free_bytes < MIN_HEALTHY_FREE_BYTES:
            cause = f"the disk has {free_bytes >> 20} MiB free"
            problems.append(Problem(ProblemCode.DISK_SPACE, cause))
        return problems

    def describe_health(self, name: str, problems: list[Problem]) -> Health:
        node, reports, now_ms = self._node, self._get_reports(), self._node.clock.get_monotonic_ms()
        status, cards, peers = node.get_status(), node.committee.cards, node.peers.by_index.items()
        schedule = node.chain.tip.state.schedule
        return Health(
            name=name,
            index=node.index,
            height=status.height,
            view=status.view,
            leader=cards[status.leader].name,
            is_voting=status.is_voting,
            connected_peer_count=len(reports),
            schedule_solve=None if schedule is None else schedule.reference.solve,
            clock_offset_ms=self.get_clock_skew_ms(),
            unreachable_validators=[
                cards[index].name for index, peer in peers if index not in reports or peer.is_port_unreachable
            ],
            duplicated_validators=[cards[index].name for index, peer in peers if peer.is_duplicated(now_ms)],
            problems=format_problems(problems),
            missing_block_count=self._count_missing_blocks(),
            recovery_height=parent.context.height if (parent := node.loss_recovery.parent) else None,
        )

    def count_duplicate_reports(self) -> int:
        """Return how many peers say that this validator's key is in use in two processes."""
        return sum(
            item.is_receiver_duplicated for item in self._get_reports(includes_disconnected=True).values()
        )

    def _get_reports(self, includes_disconnected: bool = False) -> dict[int, Status]:
        now_ms = self._node.clock.get_monotonic_ms()
        return {
            index: peer.status
            for index, peer in self._node.peers.by_index.items()
            if (peer.is_connected or includes_disconnected)
            and peer.status
            and now_ms - peer.compute_silence_start_ms(peer.status_ms) < MAX_REPORT_AGE_MS
        }

    def _estimate_quorum_loss_ms(self, now_ms: float) -> float:
        """An idle peer's silence is noticed later, which must not postpone the report of a halt."""
        reports, peers = self._get_reports(), self._node.peers.by_index.items()
        times_ms = [peer.status_ms for index, peer in peers if peer.status and index not in reports]
        expiry_ms = max(times_ms, default=now_ms) + MAX_REPORT_AGE_MS
        return min(max(expiry_ms, now_ms - IDLE_STATUS_INTERVAL_MS), now_ms)

    def _count_voters(self) -> int:
        """Count the reachable validators, with this one, that have not lost votes of the current term."""
        floor, view = self._node.recovery.voting_floor, self._node.simplex.view
        return (not is_non_voting(floor, view)) + sum(
            not is_non_voting(report.voting_floor, max(report.view, view))
            for report in self._get_reports().values()
        )

    def _get_lag(self) -> int:
        """At least one of the f + 1 highest reports is honest."""
        heights = sorted((report.height for report in self._get_reports().values()), reverse=True)
        return max(heights[self._node.committee.max_faulty :], default=0) - self._node.chain.height

    def _diagnose_connections(self) -> list[Problem]:
        node, committee = self._node, self._node.committee
        card, reports = committee.cards[node.index], self._get_reports(includes_disconnected=True).values()
        if self.is_displaced or self.count_duplicate_reports() > committee.max_faulty:
            cause = "this validator's signing key is in use in two processes, whose votes can conflict"
            if self.is_displaced:
                cause += f", and the other one answers at {card.host}:{card.port}"
            # The two displace each other's connections, so a missing quorum is only a symptom.
            return [Problem(ProblemCode.DUPLICATE_KEY, cause)]
        problems = []
        absent_peers = sorted(node.peers.by_index.keys() - self._get_reports().keys())
        if (peer_count := len(self._get_reports())) + 1 < committee.quorum:
            cause = (
                f"only {peer_count} other validators are reachable, and a quorum needs {committee.quorum - 1}"
            )
            problems.append(Problem(ProblemCode.NO_QUORUM, cause))
        elif absent_peers and (voter_count := self._count_voters()) < committee.quorum:
            names = ", ".join(committee.cards[index].name for index in absent_peers)
            cause = (
                f"only {voter_count} reachable validators can vote, and a quorum is {committee.quorum}; "
                f"these are unreachable: {names}"
            )
            problems.append(Problem(ProblemCode.NO_QUORUM, cause))
        if (count := sum(report.is_receiver_port_unreachable for report in reports)) > committee.max_faulty:
            cause = f"{count} validators cannot connect to {card.host}:{card.port}, and so neither can sites"
            problems.append(Problem(ProblemCode.PORT_UNREACHABLE, cause))
        return problems

    def _diagnose_history(self) -> list[Problem]:
        if height := self._node.chain.find_lacking_height():
            cause = f"this validator cannot serve clients until it has fetched the block at height {height:,}"
        elif self._node.backfill.is_pending:
            count = self._count_missing_blocks()
            cause = (
                f"this validator is fetching {count:,} older blocks, which must stay on the other validators"
            )
        else:
            return []
        return [Problem(ProblemCode.CATCHING_UP, cause)]

    def _count_missing_blocks(self) -> int:
        return sum(map(len, self._node.store.gaps.list_runs()))

    def _diagnose_voting(self) -> list[Problem]:
        node, joint = self._node, self._node.joint_recovery
        if joint.is_needed and joint.is_block_lost:
            cause = f"the block at height {node.chain.height + 1:,} is damaged, and no validator has it"
            return [Problem(ProblemCode.BLOCK_LOST, cause)]
        if joint.is_loss_possible:
            return [Problem(ProblemCode.LOSS_POSSIBLE, self._describe_loss())]
        if not node.recovery.has_seat:
            return [
                Problem(ProblemCode.NO_SEAT, f"the seat is another key's in epoch {node.committee.epoch}")
            ]
        if joint.is_needed and (absent := joint.list_absent_peers()):
            names = self._format_names(absent)
            cause = f"too many validators have lost votes, so all must take part; these are missing: {names}"
            return [Problem(ProblemCode.ALL_VALIDATORS_NEEDED, cause)]
        if node.recovery.has_lost_votes:
            return [Problem.from_code(ProblemCode.REJOINING)]
        if not node.recovery.is_gate_open:
            return [Problem(ProblemCode.AWAITING_WITNESSES, self._describe_witness_wait())]
        if not node.simplex.is_voting and len(self._get_reports()) + 1 >= node.committee.quorum:
            return [Problem.from_code(ProblemCode.NOT_VOTING)]
        return []

    def _describe_loss(self) -> str:
        node, height = self._node, self._node.loss_recovery.surviving_context.height
        cause = f"a quorum has lost votes, so blocks above its height {height} may be lost"
        if (witnessed_height := node.witnesses.witnessed_height) > height:
            cause = f"height {witnessed_height} is final, but its blocks end at height {height}"
        if absent := node.joint_recovery.list_absent_peers():
            return f"{cause}; these validators are missing: {self._format_names(absent)}"
        awaited = [node.index] * (
            not node.loss_recovery.is_accepted
        ) + node.loss_recovery.list_peers_without_consent()
        if awaited:
            return (
                f"{cause}; the owners of these have not accepted that height: {self._format_names(awaited)}"
            )
        return cause

    def _format_names(self, indexes: list[int]) -> str:
        return ", ".join(self._node.handovers.epochs.committee.cards[index].name for index in sorted(indexes))

    def _describe_witness_wait(self) -> str:
        gate = self._node.witnesses
        if gate.has_heard:
            return (
                f"a peer or a witness has proved height {gate.witnessed_height:,}, and this validator "
                "does not vote until it has fetched that block"
            )
        if not gate.has_answer:
            return "since its start, no agent or meter has answered whether it holds a later proof"
        return (
            f"{len(gate.answered_sites):,} of the {gate.required_site_count:,} sites that it waits for have "
            f"shown their latest proof; it waits for up to {WITNESS_TIMEOUT_MS / 1000:.0f} s from the first"
        )

    def _read_solve_results(self) -> None:
        """Read the store only when a solve has ended."""
        node, state = self._node, self._node.chain.tip.state
        published_solve, published_height = 0, 0
        if state.schedule is not None:
            published_solve, published_height = (
                state.schedule.reference.solve,
                state.schedule.reference.height,
            )
        if published_height != self._publication[0] and (header := node.store.read_header(published_height)):
            end, failed, (old_height, old_ms) = (
                header.outcome.solve_end,
                self._failed_solve,
                self._publication,
            )
            # A correction plans no further ahead than the schedule before it, so the rolls may still fail.
            is_correction = old_height > 0 and end is not None and end.trigger == Trigger.CORRECTION
            self._publication = published_height, old_ms if is_correction else header.context.time_ms
            if not (is_correction and failed and failed.trigger != Trigger.CORRECTION):
                self._failed_solve = None
        if market.get_open_round(state) is not None or state.solve_count == self._checked_solve_count:
            return
        self._checked_solve_count = state.solve_count
        if state.solve_count != published_solve:
            heights = range(node.chain.height, published_height, -1)[:MAX_FAILURE_SEARCH_BLOCK_COUNT]
            ends = (header.outcome.solve_end for header in map(node.store.read_header, heights) if header)
            self._failed_solve = next(filter(None, ends), None)
