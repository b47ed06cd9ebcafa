"""The worked examples of the pages on solves have the values that the market's rules give."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.price_bands import compute_band
from gridquorum.market.exchange import certificate, update
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.solve.budget import Budget, Stage
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from tests.docs.pages import read_section, read_table

PARAMETERS, BOTH_SITES = MarketParameters(), np.ones(2, np.bool_)
# By site and market: the largest supply and draw.
LIMITS_W = np.array([[[0, 500_000]] * 2, [[800_000, 0]] * 2])


def run_rounds(round_count):
    """Yield each round's exchange and observation, for a factory and a generator with constant steps."""
    zones = Zones.create(FeederTree((), [(None, None)] * 2), {})
    parameters = replace(PARAMETERS, starting_prices=PARAMETERS.starting_prices[:1] * 2)
    exchange = update.start_exchange(parameters, np.full((2, 2, 1), 1 << 20), None, 0, zones)
    exchange = replace(
        exchange,
        weights=replace(exchange.weights, is_rigid=~exchange.weights.is_rigid),
        requests=replace(exchange.requests, step_bits=exchange.step_bits),
    )
    for _ in range(round_count):
        requests = exchange.requests
        change_w = expand_steps(requests.step_bits[1]) * (0.25 - requests.prices / PRICE_SCALE)
        generator_w = np.rint(requests.reference_w[1] + change_w).clip(-800_000, 0)
        power_w = np.stack((np.full(VECTOR_SHAPE, 500_000), generator_w.astype(np.int64)))
        answers = derive_answers(power_w, requests.reference_w, requests.step_bits, requests.prices)
        observation = update.observe_round(exchange, 0 * power_w[0], answers, BOTH_SITES, ~BOTH_SITES)
        yield exchange, observation
        exchange = update.update_exchange(
            exchange, observation, exchange.step_scale, update.Pace.PLAIN, ~BOTH_SITES
        )


def test_update():
    expected_rows, rows = read_table("exchange", "An example"), {}
    for number, (exchange, observation) in enumerate(run_rounds(int([*expected_rows][-1])), 1):
        requests, answers = exchange.requests, observation.answers
        assert (expand_steps(requests.step_bits) // 1000 == 2097).all()
        values = -answers.gradient[:, 0, 0] / PRICE_SCALE
        rows[str(number)] = [
            f"{requests.prices[0, 0] / PRICE_SCALE:.3f}",
            *(
                ", ".join(f"{item / 1000:.0f}" for item in power_w[:, 0, 0])
                for power_w in (requests.reference_w, answers.power_w)
            ),
            ", ".join(f"{item:.3f}" for item in values),
            str(round(answers.total_w[0, 0] / 1000)),
        ]
    assert expected_rows == {number: rows[number] for number in expected_rows}


def test_certificate():
    rounds, text = list(run_rounds(30)), read_section("exchange", "The certificate")
    value_scale = 1000 * PRICE_SCALE * np.prod(VECTOR_SHAPE)
    for number, is_optimal in ((5, False), (30, True)):
        exchange, observation = rounds[number - 1]
        answers, zones = observation.answers, exchange.zones
        tolerances = certificate.create_tolerances(
            observation.congestion,
            exchange.requests.zone_prices,
            zones.sum_magnitudes(answers.power_w),
            PARAMETERS.balance_tolerance_w,
        )
        regrets, _ = certificate.sum_regrets(tolerances, zones.site_zones, answers, LIMITS_W, BOTH_SITES)
        limit = tolerances.traded_value / certificate.REGRET_DIVISOR
        assert (
            f"{regrets.total / value_scale:.2f} per hour, against a limit of {limit / value_scale:.2f}"
            in text
        )
        assert certificate.are_bids_optimal(tolerances, regrets) == is_optimal


def test_time_budget():
    budget = Budget.create(6000, PARAMETERS.solve_timeout_ms, 0, is_urgent=True)
    for round_ms in (2000, 50):
        times_ms = range(6000, budget.deadline_ms, 100)
        end_ms = next(item for item in times_ms if budget.get_stage(item, round_ms) != Stage.SEARCH)
        assert f"until {end_ms / 1000:g} s" in read_section("solve-rules", "The time budget")


def test_price_cap_of_on_off_decisions():
    cap = compute_band(np.array(PRICE_SCALE // 4))[1] / PRICE_SCALE
    assert f"price of 0.25, a supplier that asks 2.25 gets {cap:.2f}." in read_section(
        "commitment", "The price cap"
    )
