import numpy as np
import pytest

from gridquorum.market.exchange.convexity import derive_answers, find_non_convex
from gridquorum.protocol.steps import MAX_STEP_BITS, compute_step_bits
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.agent_history import SolveHistory, StepInput
from gridquorum.site.problem import LocalPlan


@pytest.mark.parametrize("scale_w", [100, 10_000, 1 << 29])
def test_floating_point_shortcut_agrees_with_the_validators_check(scale_w):
    random, verdicts = np.random.default_rng(scale_w), set()
    for _ in range(300):
        history, answers = SolveHistory(1, None), []
        # Some markets have no choice, and so a step of 0.
        has_choice = random.random((2, 1)) < 0.8
        for round_number in (1, 2):
            step_w = np.full(VECTOR_SHAPE, 2 ** random.integers(MAX_STEP_BITS)) * has_choice
            power_w = random.integers(-scale_w, scale_w, VECTOR_SHAPE) * has_choice
            # A nearly linear cost, whose curvature of either sign is close to the check's allowances.
            gradient = power_w / scale_w * random.normal(0, 2 ** random.uniform(0, 26))
            prices = -np.rint(gradient).astype(np.int64) + random.integers(-PRICE_SCALE, 0) * ~has_choice
            reference_w = power_w + random.integers(-1, 2, VECTOR_SHAPE)
            step = StepInput(reference_w.astype(np.int64), step_w, prices)
            plan = LocalPlan(power_w.astype(np.int64), prices, None, None)
            is_added = history.try_add(round_number, 0, step, plan)
            step_bits = compute_step_bits(step_w[None])
            answers.append(derive_answers(plan.power_w[None], step.reference_w[None], step_bits, prices))
        assert is_added != find_non_convex(*answers)[0]
        verdicts.add(is_added)
    assert verdicts == {True, False}


def test_only_an_equal_request_gets_the_latest_answer_again():
    history, ones = SolveHistory(1, None), np.ones(VECTOR_SHAPE, np.int64)
    step, plan = StepInput(ones, ones, ones), LocalPlan(ones, ones, None, None)
    assert history.find_repeated_plan(step, 0) is None
    assert history.try_add(1, 0, step, plan)
    assert history.find_repeated_plan(StepInput(*(item.copy() for item in step)), 0) is plan
    assert history.find_repeated_plan(step, 1) is None
    for name in step._fields:
        assert history.find_repeated_plan(step._replace(**{name: 2 * ones}), 0) is None
