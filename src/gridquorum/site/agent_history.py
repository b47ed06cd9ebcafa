"""One solve's frozen problem, and the signed answers that validators may still compare or publish."""

from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.exchange.convexity import HISTORY_LENGTH, Answers, derive_answers, find_non_convex
from gridquorum.market.solve.site_tracker import FULL_ROUND_LENGTH, MAX_LATE_ROUND_COUNT
from gridquorum.protocol.steps import compute_step_bits
from gridquorum.protocol.units import PRICE_SCALE, FloatArray, Int64Array
from gridquorum.site.planner import LocalPlan, LocalProblem

# Reached only while bids go unheard.
MAX_RECORD_COUNT: Final = HISTORY_LENGTH + MAX_LATE_ROUND_COUNT * FULL_ROUND_LENGTH


class StepInput(NamedTuple):
    """The arguments of `LocalProblem.solve_step`."""

    reference_w: Int64Array
    step_w: Int64Array
    prices: Int64Array


@dataclass(slots=True)
class _Record:
    plan: LocalPlan
    step: StepInput
    power_bytes: bytes
    is_heard: bool = False
    point: FloatArray | None = None

    def get_point(self) -> FloatArray:
        """Return the vector and its gradient in floating point, each as one row."""
        if self.point is None:
            reference_w, step_w, prices = self.step
            point = np.empty((2, *step_w.shape))
            power_w, gradient = point
            power_w[:] = self.plan.power_w
            gradient[:] = (reference_w - power_w) * PRICE_SCALE / np.maximum(step_w, 1) - prices
            gradient *= step_w > 0
            self.point = point.reshape(2, -1)
        return self.point

    def derive_answer(self) -> Answers:
        reference_w, step_w, prices = self.step
        return derive_answers(
            self.plan.power_w[None], reference_w[None], compute_step_bits(step_w[None]), prices
        )


class SolveHistory:
    """The site does not learn of every acceptance, so it checks against all answers that may be accepted."""

    def __init__(self, solve: int, problem: LocalProblem, first_round: int = 1, terms_round: int = 1) -> None:
        """`first_round` is the first that this run of the agent has seen. `terms_round` is the request's."""
        self.solve, self.first_round, self.terms_round = solve, first_round, terms_round
        self.problem, self.is_withdrawn = problem, False
        self._records: dict[int, _Record] = {}
        # The term of the latest request, and the round that it reported as heard.
        self._latest_report = (-1, 0)

    def get_plan(self, round_number: int) -> LocalPlan | None:
        record = self._records.get(round_number)
        return None if record is None else record.plan

    def find_repeated_plan(self, step: StepInput, last_heard_round: int) -> LocalPlan | None:
        """Return the latest answer if it is unheard, and was to `step`. A slow optimizer would repeat it."""
        latest_round = next(reversed(self._records), 0)
        record = self._records[latest_round] if latest_round > last_heard_round else None
        return record.plan if record and all(map(np.array_equal, record.step, step)) else None

    def try_add(
        self, round_number: int, last_heard_round: int, step: StepInput, plan: LocalPlan, term: int = 0
    ) -> bool:
        """Record `plan` as the answer to `step`, unless validators could reject it as non-convex.

        It replaces the answer to an abandoned request. Only a later request of the same leader's `term`
        shows that a request was finalized, so `last_heard_round` counts from then on.
        """
        (reported_term, reported_round), self._latest_report = self._latest_report, (term, last_heard_round)
        self._records.pop(round_number, None)
        self._discard_old_records(reported_round if reported_term == term else 0)
        record = _Record(plan, step, plan.power_w.tobytes())
        for earlier in self._records.values():
            # Equal vectors are monotone whatever their gradients, so an inflexible site derives none.
            if record.power_bytes != earlier.power_bytes and _is_non_convex(record, earlier):
                return False
        self._records[round_number] = record
        return True

    def _discard_old_records(self, last_heard_round: int) -> None:
        records = self._records
        if last_heard_round in records:
            records[last_heard_round].is_heard = True
        heard_rounds = [number for number, record in records.items() if record.is_heard]
        if len(heard_rounds) >= HISTORY_LENGTH:
            for number in [number for number in records if number < heard_rounds[-HISTORY_LENGTH]]:
                del records[number]
        if len(records) >= MAX_RECORD_COUNT:
            del records[next(number for number, record in records.items() if not record.is_heard)]


def _is_non_convex(record: _Record, earlier: _Record) -> bool:
    # Nearly all pairs pass with part of the exact check's allowances. The rest exceeds any rounding here.
    change = record.get_point() - earlier.get_point()
    product = change[0].dot(change[1])
    if product >= 0 or product + 3 * np.abs(change[1]).sum() >= 0:
        return False
    return bool(find_non_convex(record.derive_answer(), earlier.derive_answer())[0])
