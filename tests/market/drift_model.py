"""Times load steps through the meters' real signing policy and the ledger's real drift and trigger rules.

python -m tests.market.drift_model [CASE ...] [--sites N] [--draw-mw N] [--trials N] [--seed N]

Each meter is sampled once a second at its own phase. Consensus is a block every IDLE_BLOCK_INTERVAL_MS, and a
solve takes SOLVE_MS. A step counts as scheduled once a solve that plans at least half of it has ended.
"""

import argparse
import math

import numpy as np
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.solve.triggers import get_next_solve
from gridquorum.meter.policy import READING_PERIOD_MS, Sample, SigningPolicy
from gridquorum.protocol.units import HOUR_MS, IDLE_BLOCK_INTERVAL_MS, INTERVAL_MS
from gridquorum.simulation.physics.meters import SimulatedMeter
from tests.market.metered_district import MeteredDistrict, create_scenario

SOLVE_MS, SUBMISSION_MS, TIMEOUT_MS = 1_500, 300, 120_000
STEP_FRACTION, FORECAST_ERROR_FRACTION = 0.02, 0.03


class DriftModel:
    def __init__(self, site_count=400, draw_kw=65_000, seed=0, fluctuation_fraction=0.0):
        self.generator = np.random.default_rng(seed)
        weights = 1 / np.arange(2, 2 + site_count)
        self.loads_w = 1000 * np.rint(draw_kw * weights / weights.sum()).clip(1)
        scenario = create_scenario((self.loads_w / 1000).tolist(), limit_kw=draw_kw)
        sites = tuple(replace(site, feeder=None) for site in scenario.sites)
        self.district = district = MeteredDistrict(replace(scenario, sites=sites))
        self._state = replace(market.create_state(district.genesis), solve_count=1)
        self._meters = [
            SimulatedMeter(keys.meter, district.genesis.fingerprint) for keys in district.keys.sites
        ]
        offsets_ms = self.generator.integers(0, READING_PERIOD_MS, site_count).tolist()
        self._policies = list(map(SigningPolicy, offsets_ms))
        self._phases_ms = self.generator.integers(0, 1000, site_count)
        self._registers_wh = self.generator.uniform(0, 1e6, site_count)
        self._fluctuation_fraction = fluctuation_fraction
        self._errors_w, self.steps_w = np.zeros(site_count), np.zeros(site_count)
        self._entries, self._block_ms, self._idle_ms = [], district.start_ms, 0
        self.time_ms = district.start_ms
        self.reading_count, self.liar = 0, None
        # Each solve's end, and the sum of the honest sites' steps as it planned them.
        self.solves = []
        self._start_solve()

    def run(self, duration_s, stride_s=1):
        for _ in range(duration_s // stride_s):
            if not self.time_ms % INTERVAL_MS:
                self._errors_w = self.loads_w * self.generator.normal(
                    0, FORECAST_ERROR_FRACTION, len(self.loads_w)
                )
            if self.liar is not None and not self.time_ms % 5000:
                self.steps_w[self.liar] = 0 if self.steps_w[self.liar] else 0.05 * self.loads_w.sum()
            self._sample_meters(stride_s)
            self.time_ms += 1000 * stride_s
            while self._block_ms <= self.time_ms:
                self._commit_block()

    def time_steps(self, sites, sign, gaps_s):
        """Make a step on `sites` before each gap. Return the seconds until each was in a schedule."""
        size_w, steps = sign * STEP_FRACTION * self.loads_w.sum(), []
        for gap_s in gaps_s:
            steps.append((self.time_ms, self._sum_honest_w(self.steps_w)))
            self.steps_w[sites] += size_w * self.loads_w[sites] / self.loads_w[sites].sum()
            self.run(gap_s)

        def find_delay_s(step_ms, level_w):
            ends_ms = (
                end_ms
                for end_ms, planned_w in self.solves[-200:]
                if end_ms - SOLVE_MS > step_ms and (planned_w - level_w) / size_w >= 0.5
            )
            return (next(ends_ms, math.inf) - step_ms) / 1000

        while find_delay_s(*steps[-1]) == math.inf and self.time_ms < steps[-1][0] + TIMEOUT_MS:
            self.run(1)
        return [find_delay_s(*step) for step in steps]

    def _sum_honest_w(self, power_w):
        return power_w.sum() - (0 if self.liar is None else power_w[self.liar])

    def _sample_meters(self, stride_s):
        factors = self.generator.normal(1, self._fluctuation_fraction, len(self.loads_w))
        rates = (self.loads_w * factors + self._errors_w + self.steps_w) / HOUR_MS
        values_wh = (self._registers_wh + rates * self._phases_ms).astype(np.int64).tolist()
        for site, time_ms in enumerate((self.time_ms + self._phases_ms).tolist()):
            for sample in self._policies[site].add_sample(Sample(time_ms, (values_wh[site], 0, 0, 0))):
                self._entries.append((time_ms + SUBMISSION_MS, self._meters[site].sign_reading(*sample[:2])))
                self.reading_count += 1
        self._registers_wh += 1000 * stride_s * rates

    def _commit_block(self):
        time_ms = self._block_ms
        self.district.commit([entry for due_ms, entry in self._entries if due_ms <= time_ms], time_ms)
        self._entries = [item for item in self._entries if item[0] > time_ms]
        state = replace(
            self._state, metering=self.district.state.metering, balancing=self.district.state.balancing
        )
        start_ms, _ = get_next_solve(state, time_ms)
        if start_ms <= time_ms:
            self._start_solve()
            self._block_ms += SOLVE_MS
        else:
            self._block_ms = min(start_ms, time_ms + IDLE_BLOCK_INTERVAL_MS)

    def _start_solve(self):
        district = self.district
        power_w = np.zeros((len(self.loads_w) + 1, 2, 96))
        power_w[:-1, 0] = self.loads_w[:, None]
        district.publish(power_w)
        self._state = replace(self._state, rolled_interval=district.time_ms // INTERVAL_MS + 1)
        planned_w = district.state.balancing.drift.trigger.planned_power_w[:-1, 0]
        self.solves.append((district.time_ms + SOLVE_MS, self._sum_honest_w(planned_w - self._errors_w)))


def time_case(model, case, trial_count):
    """Each step up is followed by one down. Return all delays in seconds."""
    generator, site_count, delays_s = model.generator, len(model.loads_w), []
    model.liar = 1 if case == "beside-liar" else None
    model.run(300 if case == "beside-liar" else 20)
    while len(delays_s) < trial_count:
        sites = [0 if case == "exhausted" else generator.integers(2, site_count)]
        if case.startswith("spread"):
            sites = generator.permutation(site_count)[: site_count // 10 if case == "spread-tenth" else None]
        for sign in (1, -1):
            if case == "boundary":
                model.run(30)
                # Nothing changes until the last minute, so sparse samples suffice.
                model.run((840 - model.time_ms // 1000) % 900, stride_s=30)
                model.run((generator.integers(-15, 10) - model.time_ms // 1000) % 900)
            elif case not in ("after-solve", "exhausted"):
                model.run(generator.integers(15, 75))
            gaps_s = generator.integers(1, 30, 10) if case == "burst" else [0]
            delays_s += model.time_steps(sites, sign, gaps_s)
    return np.array(delays_s)


CASES = (
    "single",
    "boundary",
    "after-solve",
    "burst",
    "spread-tenth",
    "spread-all",
    "beside-liar",
    "exhausted",
)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("cases", nargs="*", default=CASES, help=f"of {', '.join(CASES)}; or idle, or liar")
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--draw-mw", type=int, default=65)
    parser.add_argument("--fluctuation", type=float, default=0.0, help="of each site's load, per second")
    parser.add_argument("--trials", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for case in arguments.cases:
        model = DriftModel(arguments.sites, 1000 * arguments.draw_mw, arguments.seed, arguments.fluctuation)
        summary = ""
        if case in CASES:
            delays_s = time_case(model, case, arguments.trials)
            p50, p99, maximum = np.percentile(delays_s, (50, 99, 100), method="higher")
            summary = f"{len(delays_s)} steps, p50 {p50:.1f} s, p99 {p99:.1f} s, max {maximum:.1f} s, "
        else:
            model.liar = 1 if case == "liar" else None
            model.run(4 * 3600)
        hours = (model.time_ms - model.district.start_ms) / HOUR_MS
        rates = (
            f"{len(model.solves) / hours:.0f} solves and {model.reading_count / hours / arguments.sites:.0f}"
        )
        print(f"{case}: {summary}{rates} readings per meter and hour", flush=True)


if __name__ == "__main__":
    main()
