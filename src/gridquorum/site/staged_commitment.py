"""A site's part in the stages of one solve: which of its devices are committed, and to which patterns."""

import numpy as np

from gridquorum.protocol.encoding import decode_vector64
from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.site.agent_history import StepInput
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import W_PER_KW, LocalPlan, LocalProblem
from gridquorum.site.rounding import (
    Patterns,
    RoundingGoal,
    commit_devices,
    keep_patterns,
    measure_distances_kw,
)


class StagedCommitment:
    def __init__(self, planner: SitePlanner) -> None:
        self._planner = planner
        # A leader change can abandon a stage, so the earlier ones stay.
        self._patterns: dict[CommitmentStage | None, Patterns] = {}

    def apply_stage(
        self, problem: LocalProblem, stage: CommitmentStage | None, step: StepInput
    ) -> LocalProblem:
        """Return the relaxed `problem` with the commitments of `stage`, whose first request has `step`."""
        if not problem.is_relaxed:
            return problem
        published = self._planner.list_published_patterns(problem)
        goal = RoundingGoal(published=published)
        if stage is not None and (costs := stage.rounding_costs) is not None:
            prices = np.stack(
                [decode_vector64(item) for item in (costs.shortage_prices, costs.surplus_prices)]
            )
            goal = RoundingGoal(prices.astype(float) * (problem.account_unit_value / PRICE_SCALE), published)

        def solve(candidate: LocalProblem) -> LocalPlan:
            return candidate.solve_step(*step)

        is_new = stage not in self._patterns
        earlier = published if stage is None and is_new else self._find_patterns(stage)
        plan = keep_patterns(problem, solve, earlier)
        # A device that cannot keep its pattern, such as a batch with a new window, chooses another at once.
        plan = commit_devices(
            plan, solve, goal, [item for item in plan.problem.relaxed_indexes if item in earlier]
        )
        if stage is not None and stage.kind is StageKind.FIRM:
            plan = commit_devices(plan, solve, goal)
        elif stage is not None and stage.kind is StageKind.WAVE and is_new:
            plan = commit_devices(plan, solve, goal, _select_wave(plan, stage.threshold_w))
        self._patterns[stage] = plan.problem.patterns
        plan.problem.log_warnings()
        return plan.problem

    def _find_patterns(self, stage: CommitmentStage | None) -> Patterns:
        """Return those of `stage`, or else of the latest stage before it that a repair has not voided."""
        if stage is None or stage in self._patterns:
            return self._patterns[stage]
        earlier = {
            item.number: patterns
            for item, patterns in self._patterns.items()
            if item is not None and item.number < stage.number and item.repair_count == stage.repair_count
        }
        return earlier[max(earlier)] if earlier and stage.kind is not StageKind.RELAX else {}


def _select_wave(plan: LocalPlan, threshold_w: int) -> list[int]:
    """Take the larger half at most, so that the site's other units can still react to the new prices."""
    distances_kw = measure_distances_kw(plan)
    indexes = [index for index, distance_kw in distances_kw.items() if W_PER_KW * distance_kw >= threshold_w]
    return indexes[: (len(indexes) + 1) // 2]
