"""Compares one request at a time for a slow supplier with a request in every round, in floating point.

    python -m benchmarks.requests_in_flight 30:winter:6 30:summer:7 [--latency-rounds 20]

Each warm search ends once the supplier's true answer to the open request would pass tests 1 to 3.
The figures are in latencies, and include the wait for that answer.
"""

import argparse
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.solve.search import evaluate_round, open_round
from gridquorum.market.solve.search_state import Phase, RoundInput
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import PRICE_SCALE
from tests.oracle.driver import Driver, load_district

MAX_LATENCY_COUNT, MAX_MODELLED_ROUND_COUNT = 30, 12
# single: the rounds wait for each answer. link: every request is answered. serial: the newest one, in turn.
POLICIES = ("single", "link", "serial")


class RecordingDriver(Driver):
    def _run_rounds(self):
        if self.state.schedule is not None:
            self.cases.append(
                (self.state.solve.search, list(map(self.create_problem, range(len(self.keys)))))
            )
        return super()._run_rounds()


class Model:
    def __init__(self, search, site):
        exchange, self.limits_w = search.exchange, search.limits_w[site]
        self.power_w, self.values = (
            exchange.requests.reference_w[site],
            exchange.requests.prices / PRICE_SCALE,
        )
        self.slope_w, self.width_w = (
            expand_steps(exchange.step_bits[site]).clip(1),
            exchange.width_w[site].clip(1),
        )
        self.secant_start = None

    def add_answer(self, power_w, values, is_secant_due):
        self.power_w, self.values = power_w, values
        if is_secant_due:
            if self.secant_start:
                change_w, value_change = np.abs(np.subtract((power_w, values), self.secant_start))
                factor = np.sqrt((change_w + 8) / (value_change * self.slope_w + 8)).clip(1 / 16, 16)
                self.slope_w = (self.slope_w * factor).clip(self.width_w / 4096, self.width_w * 64)
            self.secant_start = power_w, values

    def predict_answer(self, reference_w, step_w, prices):
        change_w = reference_w - self.power_w + step_w * (self.values - prices / PRICE_SCALE)
        power_w = self.power_w + change_w * self.slope_w / (self.slope_w + step_w)
        return np.rint(power_w.clip(-self.limits_w[:, :1], self.limits_w[:, 1:])) * (step_w > 0)


def count_latencies(search, problems, site, policy, latency_rounds):
    model, arrivals, time_rounds, modelled_count = Model(search, site), {}, 0, MAX_MODELLED_ROUND_COUNT
    is_true = np.ones(len(problems), np.bool_)
    for number in range(1, 1 + MAX_LATENCY_COUNT * latency_rounds):
        requests = search.exchange.requests
        terms = [
            (*item, requests.prices)
            for item in zip(requests.reference_w, expand_steps(requests.step_bits), strict=True)
        ]
        power_w = np.array(
            [problem.solve_step(*item).power_w for problem, item in zip(problems, terms, strict=True)],
            np.int64,
        )
        reference_w, step_w, prices = terms[site]
        answer = power_w[site].copy(), prices / PRICE_SCALE + (power_w[site] - reference_w) / step_w.clip(1)
        round_input = RoundInput(number, is_true * number, is_true, *(~is_true,) * 4, is_true, True, False)

        def evaluate(vectors_w, search=search, requests=requests, round_input=round_input):
            answers = derive_answers(
                vectors_w, requests.reference_w, requests.step_bits, requests.prices[None]
            )
            return evaluate_round(search, answers, round_input)

        is_asked = policy != "single" or modelled_count >= MAX_MODELLED_ROUND_COUNT
        is_asked &= policy != "serial" or not arrivals.keys() - {number}
        evaluated = evaluate(power_w.copy())
        if (is_asked and evaluated.proof) or time_rounds >= (MAX_LATENCY_COUNT - 1) * latency_rounds:
            break
        time_rounds, modelled_count = time_rounds + 1, modelled_count + 1
        if policy == "single" and is_asked:
            model.add_answer(*answer, is_secant_due=True)
            time_rounds, modelled_count = time_rounds + latency_rounds - 1, 0
        else:
            if policy != "single" and is_asked:
                arrivals[number + latency_rounds] = answer
            if number in arrivals:
                model.add_answer(
                    *arrivals.pop(number), policy == "serial" or number % (latency_rounds // 2) == 1
                )
            power_w[site] = model.predict_answer(*terms[site])
            evaluated = evaluate(power_w)
            modelled_count += MAX_MODELLED_ROUND_COUNT * bool(evaluated.proof)
        evaluation = replace(evaluated.evaluation, step_scale=search.exchange.full_step_scale, is_reset=None)
        search = replace(
            evaluated, proof=None, phase=Phase.SEARCHING, evaluation=evaluation, slack_w=0 * search.target_w
        )
        search = open_round(replace(search, step_count=min(search.step_count, 40)), is_full=True)
    return 1 + time_rounds / latency_rounds


def run_district(name, latency_rounds):
    logging.disable(logging.WARNING)
    driver = RecordingDriver(*load_district(name))
    driver.cases = []
    for step in "crdrd":
        driver.run_step(step)
    site = np.argmin([sum(item.lower_w for item in site.limits) for site in driver.scenario.sites])
    return [
        [count_latencies(*case, site, policy, latency_rounds) for policy in POLICIES] for case in driver.cases
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("districts", nargs="+")
    parser.add_argument("--latency-rounds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        counts = np.vstack(
            list(pool.map(partial(run_district, latency_rounds=options.latency_rounds), options.districts))
        )
    for policy, values in zip(POLICIES, counts.T, strict=True):
        print(
            f"{policy:8}mean {values.mean():.1f}, median {np.median(values):.1f}, maximum {values.max():.1f}"
        )


if __name__ == "__main__":
    main()
