"""Replays an honest run's feeder samples with one false meter, from thousands of random starts.

python -m tests.market.gain_study SCENARIO [--days N] [--seed N]

The honest run is that of `metering_study metering`, in which no reading changes a later schedule.
"""

import argparse
import random
from collections import Counter, defaultdict
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from gridquorum.market import reconciliation
from gridquorum.market.reconciliation import GROSS, NET, Monitor, reconcile
from gridquorum.simulation.scenario import load_scenario
from tests.market.metered_district import NOISE
from tests.market.metering_study import run_metering

START_COUNT = 30
SITE_GAIN, SITE_INTERVAL_COUNT = 0.75, 8
CHECK_METER_GAINS, CHECK_METER_INTERVAL_COUNT = (0.9, 0.96, 0.98, 1.02, 1.04, 1.1), 96
SHARE_LIMITS = (0.05, 0.1, 0.2)


def record_histories(scenario, day_count):
    """Return the monitor before each sample and that sample, by feeder and market, and the parameters."""
    with patch.object(reconciliation, "reconcile", wraps=reconcile) as spy:
        run_metering(scenario, day_count, None, None)
    calls = [call.args for call in spy.call_args_list]
    count = sum(arguments[4] == calls[0][4] for arguments in calls)
    return [[arguments[:2] for arguments in calls[index::count]] for index in range(count)], calls[0][5]


def replay(history, meter, gain, first_share, parameters):
    """The meter lies for `first_share` of the first interval."""
    monitor, result = history[0][0], "missed"
    for index, (_, honest) in enumerate(history):
        sample = honest.copy()
        sample[[NET, GROSS], meter] = np.rint(
            honest[[NET, GROSS], meter] * gain ** (1 if index else first_share)
        )
        monitor, finding = reconcile(monitor, sample, True, False, 1 + index, parameters)
        if finding and finding.position is not None:
            return "named" if finding.position == meter else "honest site named"
        result = "feeder_gap" if finding else result
    return result


def run_trials(history, generator, parameters, results):
    start = generator.randrange(len(history) - CHECK_METER_INTERVAL_COUNT)
    window = history[start : start + SITE_INTERVAL_COUNT]
    energies_wh = sum(sample[GROSS, :-1] for _, sample in window)
    if not energies_wh.any():
        return
    for site, share in enumerate(energies_wh / energies_wh.sum()):
        if limits := [limit for limit in SHARE_LIMITS if share >= limit]:
            result = replay(window, site, SITE_GAIN, generator.random(), parameters)
            results[f"site from {limits[-1]:.2f} of its feeder"][result] += 1
            if share >= SHARE_LIMITS[1] and start % START_COUNT == 0:
                fresh = [(Monitor(), sample) for _, sample in window]
                result = replay(fresh, site, SITE_GAIN, 1, parameters)
                results[f"site from {limits[-1]:.2f}, false since the founding"][result] += 1
    gain, window = generator.choice(CHECK_METER_GAINS), history[start : start + CHECK_METER_INTERVAL_COUNT]
    results[f"check meter at {gain}"][replay(window, -1, gain, generator.random(), parameters)] += 1


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    histories, parameters = record_histories(scenario, arguments.days)
    generator, results = random.Random(arguments.seed), defaultdict(Counter)
    for history in histories * START_COUNT:
        run_trials(history, generator, parameters, results)
    for name, counts in sorted(results.items()):
        print(name, dict(counts))


if __name__ == "__main__":
    main()
