"""A site's part in the stages of one solve: which of its devices are committed, and to which patterns."""

from typing import Final

import numpy as np

from gridquorum.protocol.encoding import decode_vector64
from gridquorum.protocol.stages import CommitmentStage, RepairTerms, StageKind
from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.site.agent_history import StepInput
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import W_PER_KW, LocalPlan, LocalProblem
from gridquorum.site.repair import repair_patterns
from gridquorum.site.rounding import (
    Patterns,
    RoundingGoal,
    commit_devices,
    keep_patterns,
    measure_distances_kw,
)
from gridquorum.site.stage import Repair, Stage, StageName

_KIND_NAMES: Final[dict[StageKind, StageName]] = {
    StageKind.RELAX: "relax",
    StageKind.WAVE: "wave",
    StageKind.FIRM: "firm",
}


class StagedCommitment:
    def __init__(self, planner: SitePlanner) -> None:
        self._planner = planner
        # The latest stage's number on the ledger and at this site, and its patterns. Only a finalized block
        # changes a site's terms, so no stage is abandoned.
        self._numbers: tuple[int, int] | None = None
        self._patterns: Patterns = {}

    def apply_stage(
        self, problem: LocalProblem, stage: CommitmentStage | None, step: StepInput
    ) -> LocalProblem:
        """Return the relaxed `problem` with the commitments of `stage`, whose first request has `step`."""
        site_stage = self._convert_stage(stage, problem.account_unit_value)
        problem.announce_stage(site_stage)
        if problem.relaxed_indexes:
            problem = self._commit_devices(problem, site_stage, step)
        self._numbers, self._patterns = (stage.number if stage else 0, site_stage.number), problem.patterns
        return problem

    def _commit_devices(self, problem: LocalProblem, stage: Stage, step: StepInput) -> LocalProblem:
        published = self._planner.list_published_patterns(problem)
        goal = RoundingGoal(published=published)

        def solve(candidate: LocalProblem) -> LocalPlan:
            return candidate.solve_step(*step)

        earlier: Patterns = published if stage.kind == "keep" else {}
        if stage.previous_number is not None:
            earlier = self._patterns
        plan = keep_patterns(problem, solve, earlier)
        # A device that cannot keep its pattern, such as a batch with a new window, chooses another at once.
        plan = commit_devices(
            plan, solve, goal, [item for item in plan.problem.relaxed_indexes if item in earlier]
        )
        if stage.kind == "firm":
            plan = commit_devices(plan, solve, goal)
        elif stage.kind == "wave":
            plan = commit_devices(plan, solve, goal, _select_wave(plan, stage.threshold_kw))
        problem = plan.problem
        if stage.repair is not None:
            problem = repair_patterns(problem, stage.repair, step, stage.number)
        problem.log_warnings()
        return problem

    def _convert_stage(self, stage: CommitmentStage | None, account_unit_value: float) -> Stage:
        kind = "keep" if stage is None else _KIND_NAMES[stage.kind]
        ledger_number, last_number = self._numbers or (None, None)
        if last_number is not None and ledger_number == (stage.number if stage else 0):
            return Stage(kind, last_number, last_number)
        number = 0 if last_number is None else last_number + 1
        if stage is None or stage.kind is StageKind.RELAX:
            return Stage(kind, number, None)
        repair = None if stage.repair is None else _convert_repair(stage.repair, account_unit_value)
        return Stage(kind, number, last_number, stage.threshold_w / W_PER_KW, repair)


def _convert_repair(terms: RepairTerms, account_unit_value: float) -> Repair:
    prices, limits_w, excess_prices = (
        np.array([decode_vector64(item) for item in vectors], float)
        for vectors in ((terms.prices,), terms.limits_w, terms.excess_prices)
    )
    scale = account_unit_value / PRICE_SCALE
    return Repair(prices[0] * scale, limits_w / W_PER_KW, excess_prices * scale)


def _select_wave(plan: LocalPlan, threshold_kw: float) -> list[int]:
    """Take the larger half at most, so that the site's other units can still react to the new prices."""
    distances_kw = measure_distances_kw(plan)
    indexes = [index for index, distance_kw in distances_kw.items() if distance_kw >= threshold_kw]
    return indexes[: (len(indexes) + 1) // 2]
