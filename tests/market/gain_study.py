"""Replays an honest run's feeder samples with one false meter, from thousands of random starts.

python -m tests.market.gain_study SCENARIO [--days N] [--seed N] [--starts N]

In the honest run no reading changes a later schedule.
"""

import argparse
import random
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering import gap_checks
from gridquorum.market.metering.reconciliation import GROSS, NET, SCHEDULED, Monitor, reconcile
from gridquorum.protocol.units import HORIZON, MARKET_COUNT
from gridquorum.simulation.scenario import load_scenario
from tests.market.metered_district import NOISE
from tests.market.metered_month import run_metering

SITE_GAIN, TWO_HOURS = 0.75, 8
CHECK_METER, CHECK_METER_GAINS = -1, (0.9, 0.96, 0.98, 1.02, 1.04, 1.1)
# The share of the trials that are repeated for a whole day, and in the rarer variants.
VARIANT_PROBABILITY = 0.2


class Lie(NamedTuple):
    meter: int
    gain: float
    # The share of the first interval in which the meter lies; None if it has lied since the founding.
    first_share: float | None
    rows: tuple[int, ...] = (NET, GROSS)


def record_histories(scenario, day_count):
    """Return each interval's monitor, sample and district balance, by feeder and market; and parameters."""
    with patch.object(gap_checks, "reconcile", wraps=reconcile) as spy:
        run_metering(scenario, day_count)
    calls = [call.args for call in spy.call_args_list]
    # The last call of each interval is the district's.
    count = MARKET_COUNT * len({site.feeder for site in scenario.sites} - {None})
    intervals = [(*arguments[:2], arguments[-1]) for arguments in calls]
    return [intervals[index :: count + 1] for index in range(count)], calls[0][5]


def shift_balance(balance, energy_wh):
    """Return the district's balance if a check meter reads `energy_wh` more."""
    return balance and balance._replace(residual_wh=balance.residual_wh - energy_wh)


def replay_lie(history, lie, parameters):
    """Return the result at the end of `history`, and whether an honest site was ever a suspect."""
    monitor, result = Monitor() if lie.first_share is None else history[0][0], "undetected"
    suspects, has_honest_suspect = set(), False
    for index, (_, honest, balance) in enumerate(history):
        sample, share = honest.copy(), 1 if index or lie.first_share is None else lie.first_share
        sample[lie.rows, lie.meter] = np.rint(honest[lie.rows, lie.meter] * lie.gain**share)
        balance = shift_balance(balance, int(sample[NET, CHECK_METER] - honest[NET, CHECK_METER]))
        monitor, finding = reconcile(monitor, sample, True, False, 1 + index, parameters, balance)
        if finding and (named := finding.location.named) is not None:
            return "named" if named == lie.meter else "honest site named", has_honest_suspect
        if finding:
            suspects = finding.location.suspects or suspects
            has_honest_suspect |= bool(suspects - {lie.meter})
            result = "held" if lie.meter in suspects else "feeder_gap"
    return result, has_honest_suspect


def list_trials(window, generator):
    """Yield a name, a lie and a number of intervals."""
    energies_wh = sum(sample[GROSS, :-1] for _, sample, _ in window[:TWO_HOURS])
    for site, share in enumerate(energies_wh / max(energies_wh.sum(), 1)):
        lie = Lie(site, SITE_GAIN, generator.random())
        if share >= 0.05:
            yield "large site" if share >= 0.1 else "site with 5-10%", lie, TWO_HOURS
        if share >= 0.1 and generator.random() < VARIANT_PROBABILITY:
            yield "large site, after a day", lie, HORIZON
            yield "large site that bids as it meters", lie._replace(rows=(NET, GROSS, SCHEDULED)), TWO_HOURS
            name = f"site with {'20% or more' if share >= 0.2 else '10-20%'}, since the founding"
            yield name, lie._replace(first_share=None), TWO_HOURS
            yield f"{name}, after a day", lie._replace(first_share=None), HORIZON
    lie = Lie(CHECK_METER, generator.choice(CHECK_METER_GAINS), generator.random())
    yield "check meter", lie, TWO_HOURS
    if generator.random() < VARIANT_PROBABILITY:
        yield "check meter, after a day", lie, HORIZON
        yield "check meter, since the founding, after a day", lie._replace(first_share=None), HORIZON


def run_trials(histories, parameters, start_count, seed):
    generator, results = random.Random(seed), defaultdict(Counter)
    for history in histories * start_count:
        window = history[generator.randrange(TWO_HOURS, len(history) - HORIZON) :]
        for name, lie, interval_count in list_trials(window, generator):
            result, has_honest_suspect = replay_lie(window[:interval_count], lie, parameters)
            results[name].update({"trials": 1, result: 1, "honest suspect": has_honest_suspect})
    return results


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--starts", type=int, default=150, help="per feeder and market")
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    results = run_trials(*record_histories(scenario, arguments.days), arguments.starts, arguments.seed)
    for name, counts in sorted(results.items()):
        print(name, dict(sorted(counts.items())))


if __name__ == "__main__":
    main()
