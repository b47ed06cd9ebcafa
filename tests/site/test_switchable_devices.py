"""The plans of switchable units and batches, and a site's part in a solve's stages."""

import datetime
import itertools
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.protocol.units import HORIZON, PRICE_SCALE
from gridquorum.site import specification as spec
from gridquorum.site.agent_history import StepInput
from gridquorum.site.devices.patterns import PatternRules, find_cheapest_pattern
from gridquorum.site.staged_commitment import StagedCommitment
from tests.site.builders import adopt_answer, create_planner, create_steps, create_vector, set_outage
from tests.site.plant_sites import FIRM, answer_stages, create_repair, create_step
from tests.site.random_sites import START_INTERVAL as START

ENGINE = spec.Generator("electricity", 100, 0.1, min_on_kw=40)
BATCH = spec.BatchLoad("electricity", 50, 180, datetime.time(6), datetime.time(18))


def plan_power_kw(*devices, prices=0.0, heat_prices=0.0, **keys):
    """Return the committed plan's power by device, and the plan."""
    plan = answer_stages(create_planner(*devices, **keys), START, create_step(prices, heat_prices))
    return [controls[0].round(2) for controls in plan.get_controls()], plan


def create_supply_step(supply_kw):
    """The relaxed answer of ENGINE to it is `supply_kw`."""
    reference_w = create_vector(-np.rint(1000 * supply_kw))
    return StepInput(reference_w, create_vector(1000, 1000), create_vector(round(0.1 * PRICE_SCALE)))


def is_allowed(pattern, rules):
    runs = [(is_on, len(list(group))) for is_on, group in itertools.groupby(pattern)]
    for index, (is_on, length) in enumerate(runs[:-1]):
        if index or is_on != rules.was_on:
            min_count = rules.min_up_count if is_on else rules.min_down_count
            if length < min_count + (rules.has_begun and index == 0):
                return False
    return not (pattern & ~rules.may_run).any() and not (~pattern & rules.must_run).any()


@pytest.mark.parametrize("seed", range(30))
def test_dynamic_program_finds_the_cheapest_of_all_allowed_patterns(seed):
    def compute_cost(pattern):
        return on_costs @ pattern + start_cost * (pattern & ~np.r_[rules.was_on, pattern[:-1]]).sum()

    rng, free_count = np.random.default_rng(seed), 9
    may_run = (np.arange(HORIZON) < free_count) & (rng.random(HORIZON) < 0.9)
    was_on, has_begun = (rng.random(2) < 0.5).tolist()
    must_run = was_on & np.logical_and.accumulate(may_run) & (np.arange(HORIZON) < rng.integers(3))
    rules = PatternRules(was_on, must_run, may_run, *rng.integers(1, 4, 2).tolist(), has_begun)
    on_costs, start_cost = rng.normal(-0.3, 1, HORIZON), rng.choice([0, 0.7])
    heads = itertools.product([False, True], repeat=free_count)
    patterns = (np.pad(head, (0, HORIZON - free_count)) for head in heads)
    expected_cost = min(compute_cost(pattern) for pattern in patterns if is_allowed(pattern, rules))
    pattern = find_cheapest_pattern(rules, on_costs, start_cost)
    assert is_allowed(pattern, rules) and compute_cost(pattern) == pytest.approx(expected_cost)


def test_unit_runs_at_its_minimum_load_until_its_minimum_time_ends_and_pays_all_its_costs():
    engine = replace(ENGINE, min_up_minutes=60, start_cost=3, running_cost_per_hour=2)
    (power_kw,), plan = plan_power_kw(engine, prices=create_steps((1.0, 1), (0.05, 5)))
    assert power_kw.tolist() == create_steps((100, 1), (40, 3)).tolist()
    assert plan.compute_cost() == pytest.approx(0.25 * 220 * 0.1 + 3 + 2, abs=1e-3)


@pytest.mark.parametrize(("start_cost", "expected_kw"), [(5, 100), (50, 0)])
def test_unit_starts_only_if_its_run_pays_for_the_start(start_cost, expected_kw):
    (power_kw,), _ = plan_power_kw(replace(ENGINE, start_cost=start_cost), prices=create_steps((0.2, 4)))
    assert power_kw.tolist() == create_steps((expected_kw, 4)).tolist()


def test_ramp_applies_within_a_run_and_limits_its_first_and_last_interval():
    prices = create_steps((-99, 2), (1, 8), (-99, 86))
    (power_kw,), _ = plan_power_kw(replace(ENGINE, ramp_kw=25), prices=prices)
    assert power_kw[:11].tolist() == [0, 0, 40, 65, 90, 100, 100, 90, 65, 40, 0]


def test_minimum_time_counts_from_before_the_first_plan():
    engine = replace(ENGINE, min_up_minutes=90, min_down_minutes=90, initial_state_minutes=30)
    assert plan_power_kw(engine, prices=1.0)[0][0][:6].tolist() == [0, 0, 0, 0, 100, 100]
    assert plan_power_kw(replace(engine, initial_on=True))[0][0][:6].tolist() == [40, 40, 40, 40, 0, 0]


@pytest.mark.parametrize(("price", "expected_kw"), [(0.26, 80), (0.17, 40), (0.11, 0)])
def test_quadratic_cost_sets_the_output_of_a_running_unit(price, expected_kw):
    (power_kw,), _ = plan_power_kw(replace(ENGINE, quadratic_cost=0.001), prices=price)
    assert power_kw == pytest.approx(expected_kw, abs=0.02)


def test_no_run_begins_that_a_lower_rating_would_cut_short():
    engine, rating_kw = replace(ENGINE, max_kw="rating", min_up_minutes=60), np.full(HORIZON, 70.0)
    rating_kw[[3, 8]] = 39
    (power_kw,), _ = plan_power_kw(engine, prices=1.0, rating=rating_kw)
    assert power_kw[:10].tolist() == [0, 0, 0, 0, 70, 70, 70, 70, 0, 70]


def test_generator_ramps_ahead_of_bounds_that_vary():
    generator = spec.Generator("electricity", "max", 0.1, min_kw="min", ramp_kw=30)
    bounds_kw = {"min": create_steps((0, 4), (90, 1)), "max": 100 - create_steps((0, 20), (100, 1))}
    prices = create_steps((0, 12), (1, 84))
    power_kw = adopt_answer(create_planner(generator, **bounds_kw), START, prices).get_controls()[0][0]
    assert power_kw[1:8] == pytest.approx([0, 30, 60, 90, 60, 30, 0], abs=0.01)
    assert power_kw[17:24] == pytest.approx([90, 60, 30, 0, 30, 60, 90], abs=0.01)


def test_ramp_outranks_a_minimum_that_it_cannot_reach():
    generator = spec.Generator("electricity", "max", 0.1, min_kw="min", ramp_kw=30)
    bounds_kw = {"min": create_steps((0, 4), (90, 1)), "max": 100 - create_steps((0, 5), (100, 1))}
    plan = adopt_answer(create_planner(generator, **bounds_kw), START)
    assert plan.get_controls()[0][0, 3:6] == pytest.approx([0, 30, 0], abs=0.01)
    assert "cannot follow `min_kw` and `max_kw`" in plan.problem.warnings[0]


def test_batch_runs_in_one_piece_where_that_is_cheapest():
    prices = np.full(HORIZON, 0.3)
    prices[:20] = prices[54:70:2] = 0.1
    prices[40:52] = 0.11
    (power_kw,), _ = plan_power_kw(BATCH, prices=prices)
    assert power_kw.tolist() == create_steps((0, 40), (50, 12)).tolist()


@pytest.mark.parametrize(
    ("first_hour", "expected_count"), [(6, 12), (15, 12), (15.25, 0), (17.75, 0), (18, 12)]
)
def test_batch_has_a_run_only_in_a_window_that_fits_it_and_ends_within_the_plan(first_hour, expected_count):
    start = START + round(4 * first_hour)
    plan = answer_stages(create_planner(BATCH, start=start), start, create_step())
    assert np.count_nonzero(plan.power_w[0]) == expected_count


def test_short_day_has_two_runs_in_one_plan():
    timezone = ZoneInfo("Europe/London")
    start = int(datetime.datetime(2027, 3, 27, 9, tzinfo=timezone).timestamp()) // 900
    batch = replace(
        BATCH, duration_minutes=30, window_start=datetime.time(9), window_end=datetime.time(9, 30)
    )
    plan = answer_stages(create_planner(batch, start=start, timezone=timezone), start, create_step())
    assert np.flatnonzero(plan.power_w[0]).tolist() == [0, 1, 92, 93]


def test_batches_take_turns_where_the_connection_allows_only_one():
    prices = 0.3 - create_steps((0, 40), (0.2, 14))
    power_kw, plan = plan_power_kw(BATCH, BATCH, BATCH, prices=prices, limits=spec.ConnectionLimits(60, 0))
    assert not plan.problem.warnings and sum(power_kw).max() == 50
    assert [np.ptp(np.flatnonzero(item)) for item in power_kw] == [11] * 3


def test_unit_starts_for_a_load_that_exceeds_the_trading_range_by_a_little():
    load_kw = 50 + create_steps((0, 30), (5, 2))
    planner = create_planner(
        replace(ENGINE, start_cost=20), spec.FixedLoad("electricity", "load", 1), load=load_kw
    )
    limits_w = np.array([[0, 52_000], [0, 0]])
    plan = answer_stages(planner, START, create_step(0.05), trading_limits_w=limits_w)
    assert not plan.problem.warnings
    assert plan.get_controls()[0][0].round(2).tolist() == create_steps((0, 30), (40, 2)).tolist()


def test_unit_stays_off_while_the_site_cannot_take_its_minimum_load():
    load_kw = 60 - create_steps((0, 30), (25, 2))
    load = spec.FixedLoad("electricity", "load", 1)
    (power_kw, _), plan = plan_power_kw(
        replace(ENGINE, ramp_kw=10, min_down_minutes=60),
        load,
        prices=1.0,
        limits=spec.ConnectionLimits(100, 0),
        load=load_kw,
    )
    assert not plan.problem.warnings and not power_kw[30:32].any() and np.count_nonzero(power_kw) >= 90


def test_batch_that_exceeds_the_connection_gives_way_with_a_warning():
    (power_kw,), plan = plan_power_kw(BATCH, limits=spec.ConnectionLimits(49, 0))
    assert not power_kw.any() and "has no run in a window" in plan.problem.warnings[0]


def test_waves_commit_the_devices_beyond_the_threshold_and_at_most_half_of_them():
    planner, step = create_planner(*[ENGINE] * 4), create_supply_step(60)
    commitment = StagedCommitment(planner)

    def count_relaxed(number, kind, threshold_kw=0):
        stage = CommitmentStage(number, kind, 1000 * threshold_kw)
        return len(commitment.apply_stage(planner.create_problem(START), stage, step).relaxed_indexes)

    assert count_relaxed(1, StageKind.RELAX) == 4
    # Each has 15 kW, and is that far from being off.
    assert count_relaxed(2, StageKind.WAVE, 16) == 4
    assert count_relaxed(3, StageKind.WAVE, 14) == count_relaxed(3, StageKind.WAVE, 14) == 2
    assert count_relaxed(4, StageKind.WAVE) == 1
    assert count_relaxed(5, StageKind.FIRM) == 0
    assert count_relaxed(7, StageKind.RELAX) == 4


def test_identical_units_of_a_site_do_not_all_round_the_same_way():
    plan = answer_stages(create_planner(*[ENGINE] * 4), START, create_supply_step(60))
    assert set(sum(plan.problem.patterns.values()).tolist()) <= {1, 2}


@pytest.mark.parametrize(
    ("supply_kw", "key", "limit_kw", "expected_kw"),
    [(10, "max_draw_kw", -10, 40), (35, "max_supply_kw", 35, 0)],
)
def test_repair_switches_a_unit_only_where_it_passes_a_limit(supply_kw, key, limit_kw, expected_kw):
    repair = create_repair(10, **{key: create_steps((1e6, 10), (limit_kw, 1), (1e6, 85))})
    plan = answer_stages(create_planner(ENGINE), START, create_supply_step(supply_kw), [FIRM, repair])
    assert plan.get_controls()[0][0, 9:12].round(2).tolist() == [
        40 - expected_kw,
        expected_kw,
        40 - expected_kw,
    ]


def test_repair_starts_a_unit_early_enough_to_ramp_up():
    engine, max_draw_kw = replace(ENGINE, ramp_kw=30), create_steps((0, 10), (-95, 1), (0, 85))
    stages = [FIRM, create_repair(10, max_draw_kw, price=0.05)]
    plan = answer_stages(create_planner(engine), START, create_supply_step(0), stages)
    assert np.flatnonzero(plan.problem.patterns[0]).tolist() == list(range(8, 13))


def test_repair_moves_a_batch_to_where_the_others_can_supply_it():
    stages = [FIRM, create_repair(10, create_steps((49, 40), (50, 12), (49, 44)), excess_price=100)]
    plan = answer_stages(create_planner(BATCH), START, create_step(0.1), stages)
    assert np.flatnonzero(plan.power_w[0]).tolist() == list(range(40, 52))


def test_request_without_a_stage_keeps_the_published_patterns_whatever_the_prices():
    planner, prices = create_planner(ENGINE, BATCH), create_steps((1, 40), (0, 12), (1, 44))
    assert answer_stages(planner, START, create_step(prices), [None]).problem.is_relaxed
    planner.adopt_plan(START, answer_stages(planner, START, create_step(prices)))
    plan = answer_stages(planner, START + 2, create_step(-1.0), [None])
    engine_kw, batch_kw = (item[0].round(2).tolist() for item in plan.get_controls())
    assert not plan.problem.is_relaxed and engine_kw == create_steps((40, 38), (0, 12), (40, 46)).tolist()
    assert batch_kw == create_steps((0, 38), (50, 12)).tolist()


def test_batch_chooses_its_start_without_stages_when_its_window_enters_the_plan():
    planner, start = create_planner(BATCH, start=START + 71), START + 71
    planner.adopt_plan(start, answer_stages(planner, start, create_step()))
    plan = answer_stages(planner, start + 1, create_step(create_steps((1, 60), (0, 12), (1, 24))), [None])
    assert not plan.problem.is_relaxed and np.flatnonzero(plan.power_w[0]).tolist() == list(range(60, 72))


def test_unit_that_is_back_in_service_is_relaxed_instead_of_keeping_its_pattern():
    planner, step = create_planner(ENGINE), create_step(1.0)
    set_outage(planner, "generator", START, True)
    planner.adopt_plan(START, answer_stages(planner, START, step, [None]))
    set_outage(planner, "generator", START + 1, False)
    assert answer_stages(planner, START + 1, step, [None]).problem.is_relaxed


@pytest.mark.parametrize(("usual_price", "expected_count"), [(0.1, 8), (0.6, 0)])
def test_thin_output_becomes_one_run_of_that_energy_only_at_scarce_prices(usual_price, expected_count):
    engine = replace(ENGINE, cost_per_kwh=0.6, min_up_minutes=120, start_cost=5)
    supply_kw, prices = (
        create_steps((4, 20), (6, 8), (4, 20)),
        usual_price + create_steps((0.6 - usual_price, 48)),
    )
    step = create_supply_step(supply_kw)._replace(prices=create_step(prices).prices)
    pattern = answer_stages(create_planner(engine), START, step).problem.patterns[0]
    assert np.flatnonzero(pattern).tolist() == list(range(20, 20 + expected_count))
