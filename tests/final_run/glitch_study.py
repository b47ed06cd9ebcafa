"""Compares the bills of districts with one random glitch with those of the same districts without it.

python -m tests.final_run.glitch_study [--first-seed N]

The error is the sum over all sites of the change in their own lines, in currency.
"""

import argparse
from collections import defaultdict
from itertools import chain
from multiprocessing import Pool

import numpy as np

from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import HORIZON, MINUTE_MS
from tests.final_run.districts import OWN_KINDS
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario
from tests.market.test_high_readings import add_glitch, run_with_outages
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict

INTERVAL_COUNT = 20


def run_exact_district(seed, glitch, outages):
    """Three exact meters, whose loads vary by 18% and are unrelated to their rows."""
    district, generator = ExactDistrict(seed), np.random.default_rng(seed)
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER, Reason.METER_SUSPENDED}
    district.true_wh[:GRID] = generator.integers(45_000, 65_000, district.true_wh[:GRID].shape)
    district.true_wh[GRID:] = district.true_wh[:GRID].sum(0)
    if glitch:
        add_glitch(district, *glitch)
    run_with_outages(district, 1, INTERVAL_COUNT, outages)
    return district


def run_noisy_district(seed, glitch, outages):
    """Ten sites with gain errors, noise, losses and forecast errors."""
    generator = np.random.default_rng(seed)
    scenario = create_scenario(generator.integers(100, 600, 10).tolist(), seed=seed, **NOISE)
    district = MeteredDistrict(scenario, MINUTE_MS, feeder_loss_ppm=20_000)
    district.meters = district.physics.meters
    district.publish(price=generator.choice([0.05, 0.1, 0.2, 0.3, 0.9], HORIZON))
    if glitch:
        add_glitch(district, *glitch)
    for index in range(INTERVAL_COUNT):
        district.run(1, [meter for meter, indexes in outages if index in indexes])
    return district


# By name: the function, the meters that can fail, the grid's meter, and the number of runs.
DISTRICTS = {
    "3 exact sites": (run_exact_district, [0, GRID, CHECK_METER], GRID, 60),
    "10 noisy sites": (run_noisy_district, [0, 1, 2, 10, 11], 10, 40),
}


def run_trial(name, has_outage, seed):
    """Return the error, and whether a case was opened."""
    run_district, meters, grid, _ = DISTRICTS[name]
    generator = np.random.default_rng((seed, 1))
    first_minute, minute_count, first_index, count = generator.integers(
        (35, 1, 2, 1), (80, 80, 9, 4)
    ).tolist()
    meter, silent_meter = generator.choice(meters, 2).tolist()
    glitch_wh = int(generator.choice([-1, 1]) * generator.integers(5_000, 60_000))
    glitch = meter, int(meter == grid), glitch_wh, range(first_minute, first_minute + minute_count)
    clean = run_district(seed, None, [])
    district = run_district(
        seed, glitch, [(silent_meter, range(first_index, first_index + count))] * has_outage
    )
    errors_micros = [
        district.sum_lines(site, *OWN_KINDS) - clean.sum_lines(site, *OWN_KINDS)
        for site in range(district.topology.site_count)
    ]
    has_case = bool(district.final.findings) or any(flag.rule != "meter_silent" for flag in district.flags)
    return np.abs(errors_micros).sum() / 1e6, has_case


def print_results(title, trials):
    errors, cases = np.array(trials).T
    print(
        f"{title:27} mean {errors.mean():5.2f}, worst {errors.max():5.2f}, "
        f"over 1.00 in {(errors > 1).sum():3} of {len(errors)}, false cases {cases.sum():.0f}"
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--first-seed", type=int, default=1000)
    first_seed, trials = parser.parse_args().first_seed, defaultdict(list)
    with Pool(4) as pool:
        for name, (*_, count) in DISTRICTS.items():
            for has_outage in (False, True):
                arguments = [(name, has_outage, first_seed + index) for index in range(count)]
                trials[f"{name}{', one outage' * has_outage}"] = pool.starmap(run_trial, arguments)
    for title, items in (*trials.items(), ("all", list(chain(*trials.values())))):
        print_results(title, items)


if __name__ == "__main__":
    main()
