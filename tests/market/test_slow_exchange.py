"""A large slow site determines the plan with few answers, and no prediction takes the place of one."""

from functools import cache
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.response_model import ResponseModel
from gridquorum.market.solve import slow_exchange
from gridquorum.market.solve.slow_state import SlowMode
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.steps import MAX_STEP_BITS
from gridquorum.protocol.units import MAX_POWER_W, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from tests.market.trades import assert_same_trades

ROLL_MINUTE = 15
CASES = [("energy_centre", 2100), ("grid", 2100), ("energy_centre", 3000)]


class Run(NamedTuple):
    district: InProcessDistrict
    site: int
    # The state after each block of the roll and its repeats, and the site's bids by solve and round.
    states: list
    bids: dict


@cache
def run_roll(kind, delay_ms):
    """The clock is simulated. No reading arrives, so no drift follows the roll."""
    with TemporaryDirectory() as directory:
        generate_scenario(Path(directory), 12, seed=4)
        scenario = load_scenario(Path(directory))
    site = next(index for index, item in enumerate(scenario.sites) if item.kind == kind)
    states, bids = [], {}

    def delay_entry(entry, *_):
        if isinstance(bid := entry.payload, Bid):
            bids[bid.solve, bid.round] = decode_power_vector(bid.power_w)
        return [(entry, delay_ms)]

    district = InProcessDistrict(
        replace(scenario, events=()), on_block=lambda _, transition: states.append(transition.state)
    )
    district.physics.advance = lambda _: []
    district.run_until(ROLL_MINUTE - 1)
    district.agents[site].apply_faults = delay_entry
    district.state = replace(district.state, slow_sites=(site,) * (delay_ms > 0))
    states.clear()
    district.run_until(ROLL_MINUTE + 2)
    return Run(district, site, states, bids)


def list_plans(states):
    """Return each new plan with the ms from the start of the first solve."""
    start_ms = next(state.time_ms for state in states if state.solve)
    plans = {
        state.schedule.plan.solve: (state.schedule.plan, state.time_ms - start_ms) for state in states[::-1]
    }
    return [plans[number] for number in sorted(plans)[1:]]


@pytest.mark.parametrize(("kind", "delay_ms"), CASES)
def test_plan_follows_two_answers_and_a_certificate_a_few_more(kind, delay_ms):
    run = run_roll(kind, delay_ms)
    (first, first_ms), *_ = plans = list_plans(run.states)
    assert first_ms < 2 * delay_ms + 3000
    assert first.rounds.all() and first.deniers == (run.site,) * (not first.is_certified)
    assert len(plans) <= 2 and plans[-1][0].is_certified
    assert len(run.bids) <= 16


@pytest.mark.parametrize(("kind", "delay_ms"), CASES)
def test_slow_site_gets_the_prices_and_the_trades_of_a_punctual_one(kind, delay_ms):
    slow, punctual = (run_roll(kind, item).district for item in (delay_ms, 0))
    prices, expected = (item.state.schedule.plan.prices / PRICE_SCALE for item in (slow, punctual))
    assert prices == pytest.approx(expected, rel=0.05, abs=0.003)
    assert_same_trades(slow, punctual)


@pytest.mark.parametrize(("kind", "delay_ms"), CASES)
def test_no_prediction_becomes_a_bid_a_row_or_a_price(kind, delay_ms):
    run = run_roll(kind, delay_ms)
    solves = [state.solve for state in run.states if state.solve]
    assert any(solve.slow.has_predictions for solve in solves)
    for old, new in pairwise(solves):
        if answered_round := new.bids.answered_rounds[run.site]:
            power_w = new.include_all_rows().bids.answers.power_w[run.site]
            assert (power_w == run.bids[new.number, answered_round]).all()
        if old.number == new.number and old.slow.mode == SlowMode.MODELLED:
            assert new.search.proof is None and new.search.prices is old.search.prices
    for plan, _ in list_plans(run.states):
        assert (plan.power_w[run.site] == run.bids[plan.solve, plan.rounds[run.site]]).all()


@pytest.mark.parametrize(("kind", "delay_ms"), CASES)
def test_site_gets_no_request_while_it_may_be_computing(kind, delay_ms):
    """Only a solve's first request is repeated, since the site's latency is still unknown."""
    run = run_roll(kind, delay_ms)
    states = [state for state in run.states if state.solve and state.solve.request_round > 1]
    times_ms = [state.time_ms for state in states if market.get_request(state, run.site)]
    assert len(times_ms) > 2 and np.diff(times_ms).min() >= delay_ms


@pytest.mark.parametrize(("kind", "delay_ms"), CASES)
def test_early_plan_has_the_prices_of_a_round_that_the_slow_site_has_answered(kind, delay_ms):
    solves = [state.solve for state in run_roll(kind, delay_ms).states if state.solve]
    balancing = [solve for solve in solves if solve.is_early_plan]
    assert all(solve.search.prices is solve.slow.resumed.prices for solve in balancing)
    assert balancing


def test_site_that_misses_a_round_of_an_early_plan_stands_too():
    district, slow_site, states, _ = run_roll.__wrapped__("grid", 2100)
    late_site = next(site for site in range(len(district.agents)) if site != slow_site)
    district.agents[late_site].apply_faults = lambda entry, *_: [(entry, 250)]
    states.clear()
    district.run_until(2 * ROLL_MINUTE + 1)
    first, *later = (state for state in states if state.solve and state.solve.is_early_plan)
    assert market.get_request(first, late_site) and later
    assert not any(market.get_request(state, late_site) for state in later)
    assert all(plan.rounds.all() for plan, _ in list_plans(states))


def test_price_steps_do_not_rely_on_the_secants_of_a_modelled_site(monkeypatch):
    """The prices would otherwise diverge against the model, which lacks the site's resistances."""
    district, site, *_ = run_roll.__wrapped__("energy_centre", 2100)
    open_round, has_history = slow_exchange.open_round, []

    def record_history(search, is_full=False, standing_sites=None):
        if is_full:
            has_history.append(search.get_evaluation().input.history.keys[site].any())
        return open_round(search, is_full, standing_sites)

    monkeypatch.setattr(slow_exchange, "open_round", record_history)
    district.run_until(2 * ROLL_MINUTE + 1)
    assert has_history and not any(has_history)


def test_lost_request_is_repeated():
    district, site, *_ = run_roll.__wrapped__("energy_centre", 2100)
    lost_bids = []

    def lose_second_request(entry, *_):
        if isinstance(bid := entry.payload, Bid) and bid.round > 2 and not lost_bids:
            lost_bids.append(bid)
            return []
        return [(entry, 2100)]

    district.agents[site].apply_faults = lose_second_request
    district.run_until(2 * ROLL_MINUTE + 1)
    plan = district.state.schedule.plan
    assert lost_bids and plan.is_certified and plan.rounds.all()
    assert not any(end.failure for end in district.solve_ends)


def test_several_large_slow_sites_are_not_modelled():
    district, first_site, states, _ = run_roll.__wrapped__("energy_centre", 2100)
    second_site = run_roll("grid", 2100).site
    district.agents[second_site].apply_faults = lambda entry, *_: [(entry, 2100)]
    district.state = replace(district.state, slow_sites=tuple(sorted((first_site, second_site))))
    states.clear()
    district.run_until(2 * ROLL_MINUTE + 1)
    solves = [state.solve for state in states if state.solve]
    assert solves and not any(solve.slow.mode == SlowMode.MODELLED for solve in solves)
    assert list_plans(states) and not any(end.failure for end in district.solve_ends)


@pytest.mark.parametrize("kind", ["energy_centre", "grid"])
def test_search_converges_beside_a_wrong_model(kind, monkeypatch):
    district, _, states, _ = run_roll.__wrapped__(kind, 2100)

    def predict_full_supply(self, reference_w, step_bits, prices, limits_w):
        power_w = np.broadcast_to(-limits_w[..., :1], reference_w.shape).copy()
        return derive_answers(power_w, reference_w, step_bits, prices)

    monkeypatch.setattr(ResponseModel, "predict_answers", predict_full_supply)
    states.clear()
    district.run_until(2 * ROLL_MINUTE + 1)
    solves = [state.solve for state in states if state.solve]
    solves = [item for item in solves if item.number == solves[0].number and not item.is_past_search_deadline]
    gaps_percent = [solve.search.gap_percent for solve in solves]
    assert any(solve.slow.has_predictions for solve in solves)
    assert 4 * gaps_percent[-1] < max(gaps_percent)
    assert list_plans(states) and not any(end.failure for end in district.solve_ends)


def answer_quadratic_cost(slope_w, reference_w, step_bits, prices):
    """The site draws nothing at a price of 0."""
    step_w = 2.0 ** (step_bits - 1.0)
    power_w = (reference_w - step_w * prices / PRICE_SCALE) * slope_w / (slope_w + step_w)
    return derive_answers(np.rint(power_w).astype(np.int64), reference_w, step_bits, prices)


def test_model_learns_a_quadratic_cost():
    random, shape = np.random.default_rng(1), (1, *VECTOR_SHAPE)
    slope_w, step_bits = 2.0 ** random.uniform(16, 26, shape), np.full(shape, 22, np.uint8)
    width_w, model = np.full((1, 2, 1), 1 << 22), None
    for _ in range(8):
        request = (
            random.integers(-(10**5), 10**5, shape),
            step_bits,
            random.integers(0, PRICE_SCALE // 4, shape),
        )
        signed = answer_quadratic_cost(slope_w, *request)
        model = model.add_answers(signed, width_w) if model else ResponseModel.create([0], signed, step_bits)
    assert np.abs(np.log2(model.slope_w / slope_w)).max() < 2
    predicted = model.predict_answers(*request, np.full((1, 2, 2), 1 << 22))
    assert np.abs(predicted.power_w - signed.power_w).max() <= 1


@pytest.mark.parametrize("seed", range(4))
def test_predictions_keep_the_limits_after_any_answers(seed):
    random, shape, model = np.random.default_rng(seed), (3, *VECTOR_SHAPE), None
    limits_w = random.choice([0, 1000, MAX_POWER_W], (3, 2, 2))

    def draw_request():
        step_bits = random.choice([1, 12, MAX_STEP_BITS], shape).astype(np.uint8)
        return (
            random.choice([-MAX_POWER_W, 0, MAX_POWER_W], shape),
            step_bits,
            random.choice([-1, 0, 1], shape) << 38,
        )

    for _ in range(6):
        power_w = np.where(random.random(shape) < 0.5, -limits_w[..., :1], limits_w[..., 1:])
        signed = derive_answers(power_w, *draw_request())
        width_w = limits_w.sum(2, keepdims=True)
        model = (
            model.add_answers(signed, width_w)
            if model
            else ResponseModel.create([0], signed, signed.step_bits)
        )
        power_w = model.predict_answers(*draw_request(), limits_w).power_w
        assert ((-limits_w[..., :1] <= power_w) & (power_w <= limits_w[..., 1:])).all()
