"""One solve's frozen problem, and the signed answers that validators may still compare or publish."""

from dataclasses import dataclass
from functools import cached_property
from typing import Final

import numpy as np

from gridquorum.market.convexity import HISTORY_LENGTH, Answers, derive_answers, find_non_convex
from gridquorum.protocol.encoding import decode_vector32, decode_vector64
from gridquorum.protocol.outcome import Request
from gridquorum.protocol.units import Int64Array
from gridquorum.site.planner import LocalPlan, LocalProblem

# Reached only while bids go unheard.
MAX_RECORD_COUNT: Final = 16


@dataclass
class _Record:
    plan: LocalPlan
    request: Request
    prices: Int64Array
    is_heard: bool = False

    @cached_property
    def power_bytes(self) -> bytes:
        return self.plan.power_w.tobytes()

    @cached_property
    def answer(self) -> Answers:
        return derive_answers(
            self.plan.power_w.astype(np.int64)[None],
            decode_vector32(self.request.reference_w).astype(np.int64),
            decode_vector64(self.request.step_w)[None],
            self.prices,
        )


class SolveHistory:
    """The site does not learn of every acceptance, so it checks against all answers that may be accepted."""

    def __init__(self, solve: int, problem: LocalProblem) -> None:
        self.solve = solve
        self.problem = problem
        self._records: dict[int, _Record] = {}

    def get_plan(self, round_number: int) -> LocalPlan | None:
        record = self._records.get(round_number)
        return None if record is None else record.plan

    def try_add(self, round_number: int, request: Request, prices: Int64Array, plan: LocalPlan) -> bool:
        """Record `plan` as the answer to `request`, unless validators could reject it as non-convex."""
        self._discard_old_records(request.last_heard_round)
        record = _Record(plan, request, prices)
        # Equal vectors are monotone whatever their gradients, so an inflexible site derives none.
        if any(
            record.power_bytes != earlier.power_bytes and _is_non_convex(record.answer, earlier.answer)
            for earlier in self._records.values()
        ):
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


def _is_non_convex(answer: Answers, earlier: Answers) -> bool:
    # Most pairs are monotone even without the check's allowances, which exceed any float64 rounding here.
    gradient_change = (answer.gradient - earlier.gradient).astype(np.float64)
    if np.vdot(gradient_change, answer.power_w - earlier.power_w) >= 0:
        return False
    return bool(find_non_convex(answer, earlier)[0])
