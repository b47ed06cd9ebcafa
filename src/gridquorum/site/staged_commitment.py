"""A site's part in the stages of one solve: which of its devices are committed, and to which patterns."""

import math
from typing import Final

import numpy as np

from gridquorum.protocol.encoding import decode_vector64
from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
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
from gridquorum.site.stage import Stage, StageName

_KIND_NAMES: Final[dict[StageKind, StageName]] = {
    StageKind.RELAX: "relax",
    StageKind.WAVE: "wave",
    StageKind.FIRM: "firm",
}


class StagedCommitment:
    def __init__(self, planner: SitePlanner) -> None:
        self._planner = planner
        # A leader change can abandon a stage, so the earlier ones stay, with their numbers at this site.
        self._stages: dict[CommitmentStage | None, tuple[int, Patterns]] = {}

    def apply_stage(
        self, problem: LocalProblem, stage: CommitmentStage | None, step: StepInput
    ) -> LocalProblem:
        """Return the relaxed `problem` with the commitments of `stage`, whose first request has `step`."""
        site_stage = self._convert_stage(stage, problem.account_unit_value)
        problem.announce_stage(site_stage)
        if not problem.relaxed_indexes:
            self._stages[stage] = site_stage.number, {}
            return problem
        published = self._planner.list_published_patterns(problem)
        goal = RoundingGoal(np.stack((site_stage.shortage_prices, site_stage.surplus_prices)), published)

        def solve(candidate: LocalProblem) -> LocalPlan:
            return candidate.solve_step(*step)

        earlier: Patterns = published if stage is None else {}
        if site_stage.previous_number is not None:
            earlier = dict(self._stages.values())[site_stage.previous_number]
        plan = keep_patterns(problem, solve, earlier)
        # A device that cannot keep its pattern, such as a batch with a new window, chooses another at once.
        plan = commit_devices(
            plan, solve, goal, [item for item in plan.problem.relaxed_indexes if item in earlier]
        )
        if site_stage.kind == "firm":
            plan = commit_devices(plan, solve, goal)
        elif site_stage.kind == "wave":
            plan = commit_devices(plan, solve, goal, _select_wave(plan, site_stage.threshold_kw))
        self._stages[stage] = site_stage.number, plan.problem.patterns
        plan.problem.log_warnings()
        return plan.problem

    def _convert_stage(self, stage: CommitmentStage | None, account_unit_value: float) -> Stage:
        prices, threshold_kw = np.zeros((2, *VECTOR_SHAPE)), math.inf
        if stage is not None and (costs := stage.rounding_costs) is not None:
            prices[:] = [decode_vector64(item) for item in (costs.shortage_prices, costs.surplus_prices)]
            prices *= account_unit_value / PRICE_SCALE
        kind = "keep" if stage is None else _KIND_NAMES[stage.kind]
        if stage in self._stages:
            number, _ = self._stages[stage]
            return Stage(kind, number, number, threshold_kw, *prices)
        previous_number = None
        if stage is not None and stage.kind is not StageKind.RELAX:
            threshold_kw = stage.threshold_w / W_PER_KW
            earlier = {
                item.number: number
                for item, (number, _) in self._stages.items()
                if item is not None and item.number < stage.number and item.repair_count == stage.repair_count
            }
            previous_number = earlier[max(earlier)] if earlier else None
        return Stage(kind, len(self._stages), previous_number, threshold_kw, *prices)


def _select_wave(plan: LocalPlan, threshold_kw: float) -> list[int]:
    """Take the larger half at most, so that the site's other units can still react to the new prices."""
    distances_kw = measure_distances_kw(plan)
    indexes = [index for index, distance_kw in distances_kw.items() if distance_kw >= threshold_kw]
    return indexes[: (len(indexes) + 1) // 2]
