"""What a site signs: verified requests and rows go in, and signed entries come out. It has no sockets."""

import logging
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import stack_bounds
from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import ParameterChange
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64, encode_power_vector
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import OpenSolve, Request, ScheduleRow
from gridquorum.protocol.payloads import Bid, Fallback, Payload, RequestId, SolveRequest
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.stages import CommitmentStage
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import (
    ELECTRICITY,
    HEAT,
    HORIZON,
    INTERVAL_MS,
    VECTOR_SHAPE,
    FloatArray,
    Int64Array,
)
from gridquorum.site.agent_history import SolveHistory, StepInput
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.commitments import create_commitment
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import CorrectionBid
from gridquorum.site.cost_mask import derive_cost_factor
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalPlan, LocalProblem, get_max_price, rotate_profile
from gridquorum.site.problem import W_PER_KW, Remainder
from gridquorum.site.solver.program import SolverError
from gridquorum.site.staged_commitment import StagedCommitment
from gridquorum.site.tariff import create_tariff, has_changed_controls, has_own_devices, select_own_controls

# The fallback is recomputed hourly, and replaced if its mean change in a market exceeds this share of the
# connection's width.
FALLBACK_REVIEW_INTERVAL_COUNT: Final = 4
FALLBACK_CHANGE_PER_WIDTH: Final = 0.02
# A grid connection's has to balance all other sites, so it follows each row that changes any value by this.
GRID_FALLBACK_CHANGE_W: Final = 500
# A site that the schedule holds asks for a solve. The spacing doubles while it stays held, up to an interval,
# since it may be excluded for a cause.
MIN_HELD_REQUEST_SPACING_MS: Final = 5000

_logger: Final = logging.getLogger(__name__)


class AgentCore:
    """Pass it only finalized headers, or an early request's, with leaves that were verified against them."""

    def __init__(
        self,
        genesis: Genesis,
        site: int,
        key: SigningKey,
        controller: Controller,
        store: SolveStore,
        clock: Clock,
        join_height: int = 0,
    ) -> None:
        """Schedules up to `join_height` have no row for the site."""
        self._join_height = join_height
        self.genesis, self.site, self.key, self.store, self.clock = genesis, site, key, store, clock
        self.controller, self.planner = controller, (planner := controller.planner)
        self.record_site_count(len(genesis.sites))
        planner.account_unit_value = genesis.parameters.account_unit.value
        planner.max_price = get_max_price(genesis.parameters)
        # None if nothing reads them, as in a simulation.
        self.members: Members | None = None
        # The latest adopted row.
        self.row: ScheduleRow | None = None
        stored_solve = store.read_solve()
        # What was signed in the stored solve is unknown, so the rest of it goes unanswered.
        self._min_round_id = (0 if stored_solve is None else stored_solve + 1, 0)
        # Of the latest answered round. It has a second request if a leader change has abandoned the first.
        self._answered_request_ids: set[RequestId] = set()
        self._schedule_solve = -1
        self._history: SolveHistory | None = None
        # The commitments and the shift of the solve in `_history`.
        self._commitment = StagedCommitment(planner)
        self._shift_data = encode_power_vector(np.zeros(VECTOR_SHAPE, np.int64))
        # A problem with its terms, while a slow optimizer of the site's own is deciding on its stage.
        self._unstaged: tuple[tuple[int, int, CommitmentStage | None], LocalProblem] | None = None
        self._unsigned_plan: tuple[RequestId, StepInput, LocalPlan] | None = None
        # The lower and upper limits past which a bid of the solve in `_history` needs a notice.
        self._unannounced_w: tuple[Int64Array, Int64Array] | None = None
        self._infeasible_price = controller.record.compute_parameters(genesis).infeasible_price
        self._sequence = 0
        self._fallback: Fallback | None = None
        self._fallback_review_interval = 0
        self._tariff: Tariff | None = None
        self._tariff_solve = 0
        self._offer_controls_kw: dict[int, FloatArray] = {}
        self._tariff_forecast: Forecast | None = None
        # The ledger may lack the stored tariff, unless a later solve's has replaced it.
        stored_tariff = controller.record.revised_tariff
        self._is_revision_due = stored_tariff is not None and stored_tariff.solve == stored_solve
        # Whether the ledger has been told of the inputs that changed since the latest solve.
        self._is_change_announced = self._is_outage_announced = False
        # The time of the latest request since the site was last heard, and its spacing from the next.
        self._held_request_ms = self._held_request_spacing_ms = 0
        # The missed solve, or else the schedule in force, at the latest of those requests.
        self._held_request_solve: int | None = None

    def record_site_count(self, site_count: int) -> None:
        """The cost mask depends on it. It never decreases, since one unmasked solve shows the costs."""
        record, planner = self.controller.record, self.planner
        record.site_count = max(record.site_count, site_count)
        planner.demand_cost_factor = derive_cost_factor(planner.specification, record.site_count, self.key)

    def record_members(self, members: Members) -> None:
        """After a restart, the stored record can be newer than `members`."""
        self.members, record = members, self.controller.record
        self.planner.max_price = get_max_price(members.parameters)
        changes = [item for item in members.changes if isinstance(item.change, ParameterChange)]
        record.parameter_changes = max(record.parameter_changes, changes, key=len)
        self._infeasible_price = record.compute_parameters(self.genesis).infeasible_price
        if self.site in members.final_intervals and record.exit_interval is None:
            self.controller.set_exit_interval(members.final_intervals[self.site] - HORIZON)

    def skip_round(self, solve: OpenSolve) -> None:
        """Sign nothing up to the round after the open one of `solve`, which may have opened early."""
        self._min_round_id = max(self._min_round_id, (solve.solve, solve.round + 2))

    def answer_request(self, header: Header, request: Request) -> list[Entry]:
        """Return the bid for the open round; none for an old round, or if the vector fails its own check."""
        solve, answer = header.outcome.open_solve, self.plan_answer(header, request)
        if solve is None or answer is None or self._history is None:
            return []
        step, plan = answer
        answered_ids = {item for item in self._answered_request_ids if item[:2] == (solve.solve, solve.round)}
        self._answered_request_ids = answered_ids | {solve.request_id}
        if not plan.is_checked:
            _logger.warning("site %d: the local solver found no optimum in round %d", self.site, solve.round)
            return []
        term = solve.view // self.genesis.term_length
        if not self._history.try_add(solve.round, request.last_heard_round, step, plan, term):
            _logger.warning("site %d: round %d's vector fails the convexity check", self.site, solve.round)
            return []
        if not self.is_solve_recorded(solve.solve):
            self.store.write_solve(solve.solve)
        return self.sign_bid(solve, plan.power_w)

    def plan_answer(self, header: Header, request: Request) -> tuple[StepInput, LocalPlan] | None:
        """Run the local step, which `answer_request` then reuses. Signs nothing.

        All sites get similar requests, so one that cannot be planned costs only its round, and not the agent.
        """
        try:
            return self._plan_answer(header, request)
        except SolverError as error:
            _logger.warning("site %d: the request cannot be planned: %s", self.site, error)
            return None

    def _plan_answer(self, header: Header, request: Request) -> tuple[StepInput, LocalPlan] | None:
        solve, schedule = header.outcome.open_solve, header.outcome.schedule
        if solve is None or self.planner.has_left:
            return None
        round_id = (solve.solve, solve.round)
        if round_id < self._min_round_id or solve.request_id in self._answered_request_ids:
            return None
        # Device states follow from the row in force, so a solve's inputs are not frozen before it is adopted.
        # A new grid connection must bid without a row, since no solve can publish one before it does.
        has_row = schedule is not None and schedule.height > self._join_height
        is_row_adopted = self._schedule_solve == (schedule.solve if schedule and has_row else -1)
        if not is_row_adopted or solve.first_interval < self.controller.interval:
            return None
        if request.correction and request.correction.start_ms // INTERVAL_MS != solve.first_interval:
            _logger.warning("site %d: correction %d starts outside its interval", self.site, solve.solve)
            return None
        history = self._history if self._history and self._history.solve == solve.solve else None
        if request.last_heard_round and (history is None or request.last_heard_round < history.first_round):
            # An earlier run has bid in this solve, and an older state directory has been restored since.
            self._min_round_id = (solve.solve + 1, 0)
            return None
        self._min_round_id, self._shift_data = round_id, solve.shift_w
        has_new_terms = history is None or history.terms_round != request.terms_round
        if not has_new_terms and self._unsigned_plan and self._unsigned_plan[0] == solve.request_id:
            return self._unsigned_plan[1:]
        reference_w, step_w = decode_power_vector(request.reference_w), decode_steps(request.step_bits)
        step = StepInput(reference_w, step_w, request.decode_prices(header.outcome))
        if history is None or has_new_terms:
            limits = request.limits
            self._unannounced_w = None if limits is None else stack_bounds([limits.unannounced])
            self.record_site_count(header.outcome.site_count)
            if history is None:
                self._commitment = StagedCommitment(self.planner)
            terms = solve.solve, request.terms_round, request.stage
            if self._unstaged is None or self._unstaged[0] != terms:
                self._unstaged = terms, self._create_problem(solve, request, header)
            problem = self._commitment.apply_stage(self._unstaged[1], request.stage, step)
            self._unstaged = None
            if problem.patterns and not problem.is_relaxed:
                self.controller.record_bid_patterns(problem.first_interval, problem.patterns)
            first_round = solve.round if history is None else history.first_round
            self._history = history = SolveHistory(solve.solve, problem, first_round, request.terms_round)
            self._tariff_solve = 0  # The new inputs may have another tariff.
            if problem.remainder is None:
                # A correction may fail, or plan only one interval, so it meets no need for a solve.
                self.controller.freeze_inputs()
                self._is_change_announced = self._is_outage_announced = False
            if problem.remainder is not None and not problem.has_grid:
                uncontrolled_w = tuple(round(W_PER_KW * item) for item in problem.uncontrolled_kw.tolist())
                self.controller.record_correction_bid(
                    CorrectionBid(solve.solve, problem.first_fraction, uncontrolled_w)
                )
        if self._unsigned_plan is None or self._unsigned_plan[0] != solve.request_id:
            plan = history.find_repeated_plan(step, request.last_heard_round)
            self._unsigned_plan = (solve.request_id, step, plan or history.problem.solve_step(*step))
        return self._unsigned_plan[1:]

    def is_solve_recorded(self, solve: int) -> bool:
        """Unless it is, `answer_request` blocks on a sync."""
        stored_solve = self.store.read_solve()
        return stored_solve is not None and solve <= stored_solve

    def sign_bid(self, solve: OpenSolve, power_w: Int64Array) -> list[Entry]:
        """The notice is part of the bid, so it cannot come too late."""
        limits_w = self._unannounced_w
        has_notice = limits_w is not None and bool(((power_w < limits_w[0]) | (power_w > limits_w[1])).any())
        # Near the infeasible price, the notice also keeps a retry from holding the site at its last row.
        has_notice |= (
            self._unsigned_plan is not None
            and 2 * int(self._unsigned_plan[1].prices.max()) >= self._infeasible_price
        )
        is_relaxed = self._history is not None and self._history.problem.is_relaxed
        vector = encode_power_vector(power_w)
        bid = Bid(self.site, solve.solve, solve.round, vector, has_notice, solve.view, is_relaxed)
        return [self.sign_payload(bid)]

    def sign_payload(self, payload: Payload) -> Entry:
        return sign_entry(payload, self.key, self.genesis.fingerprint)

    def adopt_row(self, header: Header, row: ScheduleRow) -> bool:
        """Follow the plan behind the published bid, or else the feasible plan nearest to the row.

        Return False if the schedule does not bind yet, or if it is older than one that the site has followed.
        A row that is held at 0 also waits for `record_members`, if `members` are outdated.
        """
        outcome, schedule = header.outcome, header.outcome.schedule
        if schedule is None or schedule.binding_interval is None or schedule.solve <= self._schedule_solve:
            return False
        # After a restart, a lagging relay may send an older schedule.
        known_height = self.controller.record.height
        if schedule.height < known_height:
            return False
        # Only the roster tells whether the site has left, and must not follow this row.
        may_have_left = row.is_held and not any(row.power_w)
        if may_have_left and self.members is not None and self.members.is_outdated(outcome.roster):
            return False
        self.advance_time()
        # The first prices that the site has answered improve the fallback most.
        if self.row is None or (self.row.is_held and not row.is_held) or self._is_balancing:
            self._fallback_review_interval = 0
        if row.is_cut and not (self.row and self.row.is_cut):
            _logger.warning(
                "site %d: its row is cut at its trading limit; except in a shortage or after missed rows, "
                "more collateral raises that limit",
                self.site,
            )
        self._schedule_solve, self.row = schedule.solve, row
        plan = None
        if self._history is not None and self._history.solve == schedule.solve:
            plan, self._history = self._history.get_plan(row.round), None
            self._min_round_id = max(self._min_round_id, (schedule.solve + 1, 0))
        if not (row.is_held or self._has_current_devices(plan)) and has_own_devices(self.planner):
            # `revise_tariff` has no plan to declare, so a new solve must replace the terms of the first bid.
            self.controller.record.needs_solve = True
        if schedule.height > known_height:  # Otherwise the controller has restored the plan.
            if plan is not None and schedule.solve == self._tariff_solve:
                self._record_revised_tariff(plan)
            commitment = create_commitment(schedule, row, plan, self.controller)
            self.controller.adopt_commitment(commitment, plan)
        power_w, prices = decode_power_vector(row.power_w), None if plan is None else plan.prices
        if outcome.open_solve is None:
            prices = decode_vector64(row.add_premiums(outcome.prices))
            self.planner.record_prices(row.first_interval, power_w, prices)
        # A correction's row contains metered deviations.
        if plan is not None and plan.problem.remainder is None and prices is not None:
            self.planner.record_own_row(
                row.first_interval, power_w, prices, decode_power_vector(self._shift_data)
            )
        return True

    def _has_current_devices(self, plan: LocalPlan | None) -> bool:
        """False if a restart has lost `plan`, or if the devices were edited after its inputs were frozen."""
        return plan is not None and plan.problem.specification is self.planner.specification

    @property
    def _is_balancing(self) -> bool:
        """Whether the site may be the only one that follows a market's loads, so its fallback must too."""
        return self.planner.has_grid or self.planner.specification.limits[HEAT].lower_w < 0

    def advance_time(self) -> None:
        self.controller.set_time(self.clock.get_time_ms())

    def request_solve(self, header: Header) -> Entry | None:
        """Return a request if an input has changed or the site is held. `header` is the latest one."""
        if self.planner.has_left:
            return None
        record, withdrawn_solve = self.controller.record, None
        is_urgent = record.has_new_outage and not self._is_outage_announced
        if (solve := header.outcome.open_solve) is not None and self._withdraw_bids(solve):
            withdrawn_solve, is_urgent = solve.solve, True
        if is_urgent or (record.needs_solve and not self._is_change_announced):
            self._is_change_announced, self._fallback_review_interval = True, 0
            self._is_outage_announced |= is_urgent
        elif not self._request_solve_if_held(header):
            return None
        return self.sign_payload(SolveRequest(self.site, self.take_sequence(), withdrawn_solve, is_urgent))

    def update_fallback(self) -> Entry | None:
        """Return a new fallback at the start, and when it has changed materially."""
        first_interval = max(self.controller.interval, 0 if self.row is None else self.row.first_interval)
        # After the clock has stepped back, the review may be further away.
        is_reviewed = 0 < self._fallback_review_interval - first_interval <= FALLBACK_REVIEW_INTERVAL_COUNT
        if is_reviewed or self.planner.has_left:
            return None
        power_w = self.planner.compute_fallback(first_interval)
        self._fallback_review_interval = first_interval + FALLBACK_REVIEW_INTERVAL_COUNT
        if self._fallback is not None:
            offset = first_interval - self._fallback.first_interval
            standing_w = rotate_profile(decode_power_vector(self._fallback.power_w), offset)
            change_w = np.abs(power_w.astype(np.int64) - standing_w)
            widths_w = [limits.upper_w - limits.lower_w for limits in self.planner.specification.limits]
            has_changed = (change_w.mean(axis=1) > FALLBACK_CHANGE_PER_WIDTH * np.array(widths_w)).any()
            if not (has_changed or (self._is_balancing and change_w.max() > GRID_FALLBACK_CHANGE_W)):
                return None
        self._fallback = Fallback(
            self.site, self.take_sequence(), first_interval, encode_power_vector(power_w)
        )
        return self.sign_payload(self._fallback)

    def update_tariff(self) -> Entry | None:
        """Return a grid connection's tariff if the open solve has a new one. Call after `answer_request`."""
        if self._is_revision_due:
            return self.revise_tariff()
        if self._unsigned_plan is None:
            return None
        (solve, _, _), _, plan = self._unsigned_plan
        if solve == self._tariff_solve or not self._has_current_devices(plan):
            return None
        self._tariff_solve = solve
        self._offer_controls_kw = select_own_controls(self.planner, plan) if self.planner.has_grid else {}
        return self._sign_tariff(plan, solve)

    def revise_tariff(self) -> Entry | None:
        """Return the tariff of the published bid, once. Call after `adopt_row`."""
        if not self._is_revision_due or (tariff := self.controller.record.revised_tariff) is None:
            return None
        self._is_revision_due = False
        # `declare_limits` then declares a forecast that is newer than the bid's.
        self._tariff, self._tariff_forecast = replace(tariff, solve=None), None
        return self.sign_payload(replace(tariff, sequence=self.take_sequence()))

    def _record_revised_tariff(self, plan: LocalPlan) -> None:
        """Keep the tariff of the published `plan` if its own devices differ from the first bid's.

        No later solve may cover that plan's first interval, whose peak and rent would otherwise count their
        power as the utility's. It is stored with the row, so a restarted agent can still declare it.
        """
        tariff = None
        if has_changed_controls(plan, self._offer_controls_kw) and self._has_current_devices(plan):
            interval = self.controller.interval
            tariff = create_tariff(
                self.planner, self.site, plan, interval, self.key, self.controller.record.correction_offset
            )
        self._is_revision_due = tariff is not None and tariff != self._tariff
        self.controller.record.revised_tariff = replace(tariff, solve=self._tariff_solve) if tariff else None

    def declare_limits(self, header: Header) -> Entry | None:
        """Return the tariff of a newer forecast, so that corrections keep its limits even without a solve.

        An open solve keeps the tariff on which the site's bids are based.
        """
        if self._is_revision_due:
            return self.revise_tariff()
        schedule, planner = header.outcome.schedule, self.planner
        if schedule is None or self.row is None or header.outcome.open_solve is not None or planner.has_left:
            return None
        if schedule.solve != self._schedule_solve:  # The set-points are about to change.
            return None
        if (entry := self._declare_late_row()) is not None:
            return entry
        return (
            None if planner.forecast is self._tariff_forecast else self._sign_tariff(None, schedule.solve + 1)
        )

    def _declare_late_row(self) -> Entry | None:
        """Revise the current interval's terms if the site's other devices have joined its row within it.

        It still has the terms of a first bid, and no solve plans it any more.
        """
        controller = self.controller
        late_offset, controller.late_offset = controller.late_offset, None
        commitment = controller.record.find_commitment(controller.interval)
        if late_offset is None or late_offset[0] != controller.interval or commitment is None:
            return None
        # The mean of a corrected interval also has the set-points before the correction.
        if commitment.rest_power_w is not None or commitment.binding_interval != controller.interval:
            return None
        entry = self._sign_tariff(None, commitment.solve, late_offset[1])
        self._tariff_forecast = None  # The next call of `declare_limits` covers the plan's last interval too.
        return entry

    def _sign_tariff(
        self, plan: LocalPlan | None, first_solve: int, late_offset_kw: float | None = None
    ) -> Entry | None:
        self._tariff_forecast, interval = self.planner.forecast, self.controller.interval
        tariff = create_tariff(
            self.planner,
            self.site,
            plan,
            interval,
            self.key,
            self.controller.record.correction_offset,
            late_offset_kw,
        )
        if tariff is None or tariff == self._tariff:
            return None
        self._tariff = tariff
        return self.sign_payload(replace(tariff, sequence=self.take_sequence(), solve=first_solve))

    def prepare_roll(self) -> None:
        """Build the problem of the next roll, to shorten its first round."""
        if self.row is not None and self._history is None:
            self.planner.prepare_problem(max(self.row.first_interval + 1, self.controller.interval))

    def _withdraw_bids(self, solve: OpenSolve) -> bool:
        """Return True once, if a device has failed since the inputs of `solve` were frozen."""
        history = self._history
        if history is None or history.solve != solve.solve or history.is_withdrawn:
            return False
        needs_solve = self.controller.record.needs_solve
        history.is_withdrawn = needs_solve and self.planner.has_lost_device(history.problem)
        return history.is_withdrawn

    def _request_solve_if_held(self, header: Header) -> bool:
        """A site is held if it starts during a solve, and has no row if nobody was heard in the first one.

        The header names it if the last solve failed without it, or published an outdated bid of it.
        """
        missed = header.outcome.missed_solve
        missed_solve = missed.solve if missed is not None and self.site in missed.sites else None
        # With a new state directory, the row came from other inputs, or from a thief of the old key.
        has_own_row = self.row is not None and not self.row.is_held and self.store.read_solve() is not None
        if has_own_row and missed_solve is None:
            self._held_request_spacing_ms = 0
            return False
        outcome, genesis = header.outcome, self.genesis
        solve = -1 if outcome.schedule is None else outcome.schedule.solve
        # A site that has just joined has no row in the schedule in force, so it does not wait for one.
        is_binding = outcome.schedule is None or outcome.schedule.binding_interval is not None
        is_row_coming = not is_binding or (self.row is not None and solve != self._schedule_solve)
        first_solve_ms = (genesis.first_interval - 1) * INTERVAL_MS + genesis.parameters.roll_delay_ms
        is_solve_coming = outcome.open_solve is not None or outcome.is_solve_deferred
        is_solve_coming |= header.context.time_ms < first_solve_ms
        # The ledger keeps a request until a solve starts, so it needs no repetition.
        solve = solve if missed_solve is None else missed_solve
        if is_solve_coming or is_row_coming or solve == self._held_request_solve:
            return False
        time_ms = self.clock.get_time_ms()
        if abs(time_ms - self._held_request_ms) < self._held_request_spacing_ms:
            return False
        spacing_ms = max(2 * self._held_request_spacing_ms, MIN_HELD_REQUEST_SPACING_MS)
        self._held_request_spacing_ms = min(spacing_ms, INTERVAL_MS)
        self._held_request_ms, self._held_request_solve = time_ms, solve
        return True

    def _create_problem(self, solve: OpenSolve, request: Request, header: Header) -> LocalProblem:
        limits = request.limits
        limits_w = None if limits is None else np.concatenate(stack_bounds([limits.allowed]), -1)[0]
        margins_w = None if request.margins_w is None else decode_power_vector(request.margins_w)
        min_power_w = None if request.min_power_w is None else decode_power_vector(request.min_power_w)
        shift_signs = scheduled_w = remainder = None
        if self.row is not None:
            offset = solve.first_interval - self.row.first_interval
            is_scheduled = np.arange(HORIZON) + offset < HORIZON
            is_scheduled[0] &= request.correction is None  # In a correction, the grid follows the meters.
            shift_signs = np.sign(decode_power_vector(solve.shift_w)[ELECTRICITY]) * is_scheduled
            scheduled_w = rotate_profile(decode_power_vector(self.row.power_w), offset)
        if (correction := request.correction) is not None:
            rest_ms = (solve.first_interval + 1) * INTERVAL_MS - correction.start_ms
            expected_w = np.array(correction.expected_w, np.int64)
            if self.planner.has_available_grids(solve.first_interval):
                expected_w[ELECTRICITY] = self._compute_own_mean_w(solve.first_interval)
            remainder = Remainder(rest_ms / INTERVAL_MS, expected_w, allowed_w=correction.expected_w)
            if correction.is_single_interval:
                row_w = np.zeros(VECTOR_SHAPE, np.int64) if scheduled_w is None else scheduled_w
                remainder = remainder._replace(later_terms=(row_w, request.decode_prices(header.outcome)))
            if correction.later_bounds_w is not None:
                bounds_w = np.stack([decode_power_vector(item) for item in correction.later_bounds_w])
                remainder = remainder._replace(later_bounds_w=bounds_w)
        self.planner.ramp_excesses_w = solve.ramp_excesses_w
        return self.planner.create_problem(
            solve.first_interval, shift_signs, scheduled_w, limits_w, margins_w, remainder, min_power_w
        )

    def _compute_own_mean_w(self, interval: int) -> int:
        """Return a grid connection's mean electricity in `interval` by its own set-points, past and present.

        Its row can differ, since its offer changes that in a correction without changing a set-point.
        """
        commitment = self.controller.record.find_commitment(interval)
        if commitment and commitment.rest_power_w and commitment.binding_interval == interval:
            return commitment.rest_power_w[ELECTRICITY]
        return int(self.planner.compute_draw_w(interval)[ELECTRICITY, 0])

    def renumber_payload(self, payload: Fallback | SolveRequest | Tariff, next_sequence: int) -> Entry:
        """Sign `payload` again, and all later ones, with at least the ledger's `next_sequence`."""
        self._sequence = max(self._sequence, next_sequence)
        return self.sign_payload(replace(payload, sequence=self.take_sequence()))

    def take_sequence(self) -> int:
        # Starting from the clock keeps the numbers increasing across restarts, without a disk write.
        self._sequence = max(self._sequence + 1, self.clock.get_time_ms())
        return self._sequence
