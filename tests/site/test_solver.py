"""The proximal step on random sites, against Clarabel and against the validators' convexity check."""

import subprocess
import sys

import clarabel
import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy import sparse

from gridquorum.protocol.units import HEAT, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.agent_history import SolveHistory, StepInput
from gridquorum.site.planner import SitePlanner
from gridquorum.site.solver import sequence
from gridquorum.site.specification import Storage
from tests.site.builders import create_planner
from tests.site.random_sites import START_INTERVAL, create_random_forecast, create_random_site

STEP_RULES = {
    "closing": lambda width_w, weights, round_index: width_w * weights * 2 * 0.6**round_index,
    "smallest": lambda width_w, weights, round_index: np.ones(VECTOR_SHAPE),
    "largest": lambda width_w, weights, round_index: width_w * weights * 64,
    "mixed": lambda width_w, weights, round_index: np.array([[32], [width_w / 32]]) * weights,
}


def create_random_planner(seed, limit_ratio):
    rng = np.random.default_rng(seed)
    return SitePlanner(create_random_site(rng, limit_ratio), create_random_forecast(rng), START_INTERVAL)


def run_rounds(problem, step_rule, round_count, has_binary_steps=False):
    """Yield each round's request and plan, with the reference and the prices moving as in a solve."""
    rng = np.random.default_rng(0)
    power_w, prices = np.zeros(VECTOR_SHAPE), rng.normal(0.1, 0.05, VECTOR_SHAPE)
    for round_index in range(round_count):
        weights = 2 ** rng.uniform(-5, 2, VECTOR_SHAPE)
        step_w = np.maximum(STEP_RULES[step_rule](problem.width_w.max(), weights, round_index), 1)
        if has_binary_steps:
            step_w = 2 ** np.round(np.log2(step_w))
        price_change = rng.normal(0, 0.02, VECTOR_SHAPE)
        prices += price_change
        request = np.array((power_w - step_w * price_change, step_w, prices * PRICE_SCALE), dtype=np.int64)
        plan = problem.solve_step(*request)
        power_w = plan.power_w
        yield request, plan


def record_optima(monkeypatch):
    """Return a list that gets the result of each attempt: the checked optimum, or None."""

    def record_optimum(*arguments):
        optima.append(solve_from_start(*arguments))
        return optima[-1]

    optima, solve_from_start = [], sequence.solve_from_start
    monkeypatch.setattr(sequence, "solve_from_start", record_optimum)
    return optima


def solve_with_clarabel(program):
    identity = sparse.eye_array(len(program.cost), format="csr")
    has_lower, has_upper = np.isfinite(program.lower), np.isfinite(program.upper)
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    settings.tol_gap_abs = settings.tol_gap_rel = settings.tol_feas = 1e-11
    solution = clarabel.DefaultSolver(
        sparse.csc_matrix(sparse.diags_array(program.curvature)),
        program.cost,
        sparse.csc_matrix(
            sparse.vstack((program.create_scipy_matrix(), -identity[has_lower], identity[has_upper]))
        ),
        np.concatenate((program.right_side, -program.lower[has_lower], program.upper[has_upper])),
        [
            clarabel.ZeroConeT(len(program.right_side)),
            clarabel.NonnegativeConeT(has_lower.sum() + has_upper.sum()),
        ],
        settings,
    ).solve()
    return np.array(solution.x)


def compute_objective(program, values):
    return program.cost @ values + program.curvature @ values**2 / 2


@pytest.mark.parametrize("seed", range(12))
def test_optimum_is_feasible_and_as_cheap_as_clarabels(seed, monkeypatch):
    solved = []

    def record_solution(program, *arguments):
        optimum = solve_from_start(program, *arguments)
        if optimum is not None:
            solved.append((program, optimum.values))
        return optimum

    solve_from_start = sequence.solve_from_start
    monkeypatch.setattr(sequence, "solve_from_start", record_solution)
    list(run_rounds(create_random_planner(seed, 4.0).create_problem(START_INTERVAL), "closing", 4))
    assert len(solved) == 4
    for program, values in solved:
        assert np.all((program.lower <= values) & (values <= program.upper))
        assert_allclose(program.create_scipy_matrix() @ values, program.right_side, rtol=0, atol=1e-5)
        expected = compute_objective(program, solve_with_clarabel(program))
        # A row may be off by 1e-5 kW, which is worth at most 1e-5 at these prices.
        assert compute_objective(program, values) == pytest.approx(expected, rel=1e-8, abs=1e-5)


@pytest.mark.parametrize("limit_ratio", [4.0, 0.4])
@pytest.mark.parametrize("step_rule", STEP_RULES)
@pytest.mark.parametrize("seed", range(6))
def test_answers_stay_within_the_limits_and_fit_one_convex_cost(seed, step_rule, limit_ratio):
    planner = create_random_planner(seed, limit_ratio)
    history = []
    for (reference_w, step_w, prices), plan in run_rounds(
        planner.create_problem(START_INTERVAL), step_rule, 25
    ):
        assert np.abs(plan.power_w).max() <= planner.specification.electricity.upper_w
        gradient = ((reference_w - plan.power_w) << 24) // step_w - prices
        current = np.array((gradient, plan.power_w, PRICE_SCALE // step_w + 1), dtype=object)
        for earlier in history[-4:]:
            gradient_change, power_change, _ = current - earlier
            allowance = 4 * abs(gradient_change) + 2 * (current[2] + earlier[2]) * (abs(power_change) + 4)
            assert (gradient_change * power_change + allowance).sum() >= 0
        history.append(current)


@pytest.mark.parametrize("step_rule", STEP_RULES)
@pytest.mark.parametrize("seed", range(6))
def test_answer_does_not_depend_on_the_warm_start(seed, step_rule):
    planner = create_random_planner(seed, 0.8)
    rounds = list(run_rounds(planner.create_problem(START_INTERVAL), step_rule, 5))
    planner.adopt_plan(START_INTERVAL, rounds[0][1])
    request, expected = rounds[-1]
    for other in (planner, create_random_planner(seed, 0.8)):
        assert_allclose(
            other.create_problem(START_INTERVAL).solve_step(*request).power_w, expected.power_w, atol=1
        )


@pytest.mark.parametrize("seed", range(4))
def test_piqp_gives_the_same_answers_when_the_estimates_fail(seed, monkeypatch):
    def compute_answers():
        problem = create_random_planner(seed, 4.0).create_problem(START_INTERVAL)
        return next(run_rounds(problem, "closing", 1))[1].power_w

    expected_w = compute_answers()
    monkeypatch.setattr(sequence, "MAX_ESTIMATE_COUNT", 0)
    assert_allclose(compute_answers(), expected_w, atol=1)


@pytest.mark.parametrize(
    ("seed", "limit_ratio", "step_rule"),
    [
        (64, 0.5, "smallest"),
        (203, 2.0, "mixed"),
        (205, 0.5, "mixed"),
        (106, 0.5, "mixed"),
    ],
)
def test_answers_are_checked_optima_where_piqp_is_inaccurate(seed, limit_ratio, step_rule, monkeypatch):
    optima = record_optima(monkeypatch)
    problem = create_random_planner(seed, limit_ratio).create_problem(START_INTERVAL)
    history = SolveHistory(1, problem)
    for index, (request, plan) in enumerate(run_rounds(problem, step_rule, 12, has_binary_steps=True)):
        assert optima[-1] is not None
        assert history.try_add(index + 1, index, StepInput(*request), plan)


@pytest.mark.parametrize("stored_kwh", [0.0, 3e-11, 1e-9])
def test_answers_are_checked_optima_for_a_store_that_is_empty_but_for_rounding(stored_kwh, monkeypatch):
    """Its level stays at the lower bound, where the active-set method releases one interval per iteration."""
    optima = record_optima(monkeypatch)
    battery = Storage("electricity", 330, 165, initial_kwh=165, efficiency=0.95, loss_per_hour=0.005)
    heat_store = Storage("heat", 240, 120, initial_kwh=0, efficiency=0.95, cost_per_kwh=0.015)
    for seed in range(20):
        rng, planner = np.random.default_rng(seed), create_planner(battery, heat_store)
        planner.record_state(1, START_INTERVAL, stored_kwh)
        step_w, reference_w = 2 ** rng.integers(7, 15, VECTOR_SHAPE), rng.integers(0, 150_000, VECTOR_SHAPE)
        step_w[HEAT], reference_w[HEAT] = 32768, 0
        step_w[HEAT, 10:68] = 512
        prices = np.rint(PRICE_SCALE * rng.normal([[0.65], [0.105]], 1e-4, VECTOR_SHAPE)).astype(np.int64)
        planner.create_problem(START_INTERVAL).solve_step(reference_w, step_w, prices)
        assert optima[-1] is not None


def test_agent_loads_no_scipy_until_it_needs_it():
    code = "import sys, gridquorum.site.live.service; sys.exit('scipy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
