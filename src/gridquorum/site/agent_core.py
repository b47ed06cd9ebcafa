"""What a site signs: verified requests and rows go in, and signed entries come out. It has no sockets."""

import logging
from typing import Final

import numpy as np

from gridquorum.market.arrays import stack_bounds
from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import decode_vector32, decode_vector64, encode_vector32
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import OpenSolve, Request, ScheduleReference, ScheduleRow
from gridquorum.protocol.payloads import Bid, Fallback, Payload, RoundId, SolveRequest
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, Int32Array, Int64Array
from gridquorum.site.agent_history import SolveHistory, StepInput
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.cost_mask import derive_cost_factor
from gridquorum.site.planner import LocalPlan, LocalProblem, SitePlanner

# The fallback is recomputed hourly, and replaced if its mean change in a market exceeds this share of the
# connection's width.
FALLBACK_REVIEW_INTERVAL_COUNT: Final = 4
FALLBACK_CHANGE_PER_WIDTH: Final = 0.02

_logger: Final = logging.getLogger(__name__)


class AgentCore:
    """Pass it only finalized headers, with leaves that were verified against them.

    `key` is the site's bidding key, and `start_interval` is the one that `planner` was created with.
    """

    def __init__(
        self,
        genesis: Genesis,
        site: int,
        key: SigningKey,
        planner: SitePlanner,
        start_interval: int,
        store: SolveStore,
        clock: Clock,
    ) -> None:
        self.genesis, self.site, self.key, self.planner = genesis, site, key, planner
        planner.demand_cost_factor = derive_cost_factor(planner.specification, len(genesis.sites), key)
        planner.account_unit_value = genesis.parameters.account_unit.value
        # The latest adopted row.
        self.row: ScheduleRow | None = None
        self._start_interval, self.store, self._clock = start_interval, store, clock
        stored_solve = store.read_solve()
        # What was signed in the stored solve is unknown, so the rest of it goes unanswered.
        self._min_round_id = (0 if stored_solve is None else stored_solve + 1, 0)
        self._schedule_solve = -1
        self._history: SolveHistory | None = None
        self._unsigned_plan: tuple[RoundId, StepInput, LocalPlan] | None = None
        # The lower and upper limits past which a bid of the solve in `_history` needs a notice.
        self._unannounced_w: tuple[Int64Array, Int64Array] | None = None
        self._sequence = 0
        self._fallback: Fallback | None = None
        self._fallback_review_interval = 0

    def answer_request(self, header: Header, request: Request) -> list[Entry]:
        """Return the bid for the open round; none for an old round, or if the vector fails its own check."""
        solve, answer = header.outcome.open_solve, self.plan_answer(header, request)
        if solve is None or answer is None or self._history is None:
            return []
        step, plan = answer
        self._min_round_id = (solve.solve, solve.round + 1)
        if not self._history.try_add(solve.round, request.last_heard_round, step, plan):
            _logger.warning("site %d: round %d's vector fails the convexity check", self.site, solve.round)
            return []
        if not self.is_solve_recorded(solve.solve):
            self.store.write_solve(solve.solve)
        return self.sign_bid(solve, plan.power_w)

    def plan_answer(self, header: Header, request: Request) -> tuple[StepInput, LocalPlan] | None:
        """Run the local step, which `answer_request` then reuses. Signs nothing."""
        solve, schedule = header.outcome.open_solve, header.outcome.schedule
        if solve is None or (round_id := (solve.solve, solve.round)) < self._min_round_id:
            return None
        # Device states follow from the row in force, so a solve's inputs are not frozen before it is adopted.
        is_row_adopted = self._schedule_solve == (-1 if schedule is None else schedule.solve)
        if not is_row_adopted or solve.first_interval < self._start_interval:
            return None
        self._min_round_id = round_id
        if self._history is None or self._history.solve != solve.solve:
            limits = request.limits
            self._unannounced_w = None if limits is None else stack_bounds([limits.unannounced])
            allowed_w = None if limits is None else np.concatenate(stack_bounds([limits.allowed]), -1)[0]
            self._history = SolveHistory(solve.solve, self._create_problem(solve, allowed_w))
        if self._unsigned_plan is None or self._unsigned_plan[0] != round_id:
            reference_w, step_w = decode_vector32(request.reference_w), decode_steps(request.step_bits)
            step = StepInput(reference_w, step_w, decode_vector64(header.outcome.prices))
            self._unsigned_plan = (round_id, step, self._history.problem.solve_step(*step))
        return self._unsigned_plan[1:]

    def is_solve_recorded(self, solve: int) -> bool:
        """Unless it is, `answer_request` blocks on a sync."""
        stored_solve = self.store.read_solve()
        return stored_solve is not None and solve <= stored_solve

    def sign_bid(self, solve: OpenSolve, power_w: Int32Array) -> list[Entry]:
        """The notice is part of the bid, so it cannot come too late."""
        limits_w = self._unannounced_w
        has_notice = limits_w is not None and bool(((power_w < limits_w[0]) | (power_w > limits_w[1])).any())
        return [
            self.sign_payload(Bid(self.site, solve.solve, solve.round, encode_vector32(power_w), has_notice))
        ]

    def sign_payload(self, payload: Payload) -> Entry:
        return sign_entry(payload, self.key, self.genesis.fingerprint)

    def adopt_row(self, header: Header, row: ScheduleRow) -> None:
        """Put in force the plan behind the published bid, or else the feasible plan nearest to the row."""
        outcome = header.outcome
        if outcome.schedule is None or outcome.schedule.solve <= self._schedule_solve:
            return
        if self.row is None:
            self._fallback_review_interval = 0  # The first prices improve the fallback most.
        self._schedule_solve, self.row = outcome.schedule.solve, row
        power_w = decode_vector32(row.power_w)
        plan = None
        if self._history is not None and self._history.solve == outcome.schedule.solve:
            plan, self._history = self._history.get_plan(row.round), None
            self._min_round_id = max(self._min_round_id, (outcome.schedule.solve + 1, 0))
        # After a restart the row may begin before the planner does.
        first_interval = max(self._get_binding_interval(outcome.schedule, row), self._start_interval)
        offset = first_interval - row.first_interval
        if plan is not None and offset == 0 and np.array_equal(plan.power_w, power_w):
            self.planner.adopt_plan(row.first_interval, plan)
            return
        has_prices = outcome.open_solve is None and offset == 0
        prices = decode_vector64(outcome.prices) if has_prices else None
        self.planner.adopt_row(first_interval, rotate_profile(power_w, offset), prices)

    def update_fallback(self) -> Entry | None:
        """Return a new fallback at the start, and when it has changed materially."""
        first_interval = max(self._start_interval, 0 if self.row is None else self.row.first_interval)
        if first_interval < self._fallback_review_interval:
            return None
        self._fallback_review_interval = first_interval + FALLBACK_REVIEW_INTERVAL_COUNT
        power_w = self.planner.compute_fallback(first_interval)
        if self._fallback is not None:
            offset = first_interval - self._fallback.first_interval
            standing_w = rotate_profile(decode_vector32(self._fallback.power_w), offset)
            change_w = np.abs(power_w.astype(np.int64) - standing_w).mean(axis=1)
            widths_w = [limits.upper_w - limits.lower_w for limits in self.planner.specification.limits]
            if (change_w <= FALLBACK_CHANGE_PER_WIDTH * np.array(widths_w)).all():
                return None
        self._fallback = Fallback(self.site, self.take_sequence(), first_interval, encode_vector32(power_w))
        return self.sign_payload(self._fallback)

    def prepare_roll(self) -> None:
        """Build the problem of the next roll, to shorten its first round."""
        if self.row is not None and self._history is None:
            self.planner.prepare_problem(max(self.row.first_interval + 1, self._start_interval))

    def sign_solve_request(self) -> Entry:
        """The changed inputs apply from the next solve, and to the next fallback."""
        self._fallback_review_interval = 0
        return self.sign_payload(SolveRequest(self.site, self.take_sequence()))

    def advance_start(self, interval: int) -> None:
        """Keep a row or a request that arrives late from changing the intervals before `interval`."""
        self._start_interval = max(self._start_interval, interval)

    def _get_binding_interval(self, schedule: ScheduleReference, row: ScheduleRow) -> int:
        if schedule.binding_interval is not None:
            return schedule.binding_interval
        # The next block's time will set it, and that block is being proposed now.
        return max(row.first_interval, self._clock.get_time_ms() // INTERVAL_MS + 1)

    def _create_problem(self, solve: OpenSolve, limits_w: Int64Array | None) -> LocalProblem:
        if self.row is None:
            return self.planner.create_problem(solve.first_interval, trading_limits_w=limits_w)
        offset = solve.first_interval - self.row.first_interval
        is_scheduled = np.arange(HORIZON) + offset < HORIZON
        shifted_mask = (decode_vector32(solve.shift_w)[ELECTRICITY] != 0) & is_scheduled
        scheduled_w = rotate_profile(decode_vector32(self.row.power_w), offset)
        return self.planner.create_problem(solve.first_interval, shifted_mask, scheduled_w, limits_w)

    def take_sequence(self) -> int:
        # Starting from the clock keeps the numbers increasing across restarts, without a disk write.
        self._sequence = max(self._sequence + 1, self._clock.get_time_ms())
        return self._sequence


def rotate_profile(power_w: Int32Array, interval_count: int) -> Int32Array:
    """Return the daily profile that begins `interval_count` intervals later."""
    return np.roll(power_w, -interval_count, axis=1)
