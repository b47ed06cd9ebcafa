"""Settles a month of honest sites with the final run, and repeats the trials of `tests/market/gain_study.py`.

python -m tests.final_run.month_study SCENARIO [--days N] [--seed N] [--starts N] [--final-starts N]

It counts the trials in which a false meter is named or a suspect, or opens a case, within two hours.
"""

import argparse
import random
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.pages import REGISTERS_WH, TIME_MS
from gridquorum.market.settlement import open_days
from gridquorum.market.transition import day_end
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.scenario import load_scenario
from tests.market import gain_study
from tests.market.final_days import FinalDays
from tests.market.metered_district import NOISE


def record_month(scenario, day_count):
    """Return the results of `record_intervals`, the OpenDays before each run, and each meter's readings."""
    starts, final, advance_days = [], FinalDays(), day_end.advance_days

    def record_step(days, network):
        starts.extend([days] * (days.run is None))
        days, output = advance_days(days, network)
        final.add_output(output)
        return days, output

    batches, add_readings = [], open_days.add_readings

    def record_readings(days, meters, readings):
        batches.append(np.column_stack((meters, readings)))
        return add_readings(days, meters, readings)

    with (
        mock.patch.object(day_end, "advance_days", record_step),
        mock.patch.object(open_days, "add_readings", record_readings),
    ):
        network, intervals = gain_study.record_intervals(scenario, day_count)
    qualities = Counter(item for site in range(network.site_count) for item in final.list_qualities(site))
    counts = {Quality(code).name: count for code, count in qualities.items()}
    print(f"final runs of the honest month: {len(final.findings)} findings, {counts}")
    rows = np.vstack(batches)
    return (
        network,
        intervals,
        starts,
        {meter: rows[rows[:, 0] == meter, 1:] for meter in range(network.meter_count)},
    )


def list_findings(network, days, readings):
    """Run the oldest of `days` with `readings` instead of its pages."""
    start_ms = days.first_open_interval * INTERVAL_MS
    end_ms = start_ms + (HORIZON + open_days.REPORTED_INTERVAL_COUNT) * INTERVAL_MS
    batches = [
        rows[(start_ms <= rows[:, TIME_MS]) & (rows[:, TIME_MS] <= end_ms)] for rows in readings.values()
    ]
    meters = np.repeat(list(readings), list(map(len, batches)))
    days, final = open_days.add_readings(replace(days, pages={}), meters, np.vstack(batches)), FinalDays()
    while not final.summaries:
        days, output = open_days.advance_days(days, network)
        final.add_output(output)
    return final.findings


def falsify_readings(readings, lie, start_ms):
    rows = readings[lie.meter].copy()
    gains = np.where(rows[1:, TIME_MS] <= start_ms + INTERVAL_MS, lie.gain**lie.first_share, lie.gain)
    steps_wh = np.diff(rows[:, REGISTERS_WH], axis=0) % (1 << 32)
    steps_wh = np.rint(steps_wh * np.where(rows[1:, TIME_MS] > start_ms, gains, 1)[:, None]).astype(np.int64)
    rows[1:, REGISTERS_WH] = rows[0, REGISTERS_WH] + steps_wh.cumsum(0)
    if lie.suspended_site is None:
        return readings | {lie.meter: rows}
    silent_rows = readings[lie.suspended_site]
    is_kept = silent_rows[:, TIME_MS] <= start_ms - lie.suspended_count * INTERVAL_MS
    return readings | {lie.meter: rows, lie.suspended_site: silent_rows[is_kept]}


def run_final_trials(network, intervals, starts, readings, start_count, seed):
    """Each trial is a whole run of the day in which the lie begins."""
    generator, results = random.Random(seed), defaultdict(Counter)
    for _ in range(start_count):
        day, index = generator.randrange(1, len(starts)), generator.randrange(HORIZON // 2, HORIZON - 8)
        start, first_interval = day * HORIZON + index, starts[day].first_open_interval + index
        for name, lie, count in gain_study.draw_trials(network, intervals[start : start + 8], generator):
            if lie.bids_as_metered or lie.is_since_founding or count > gain_study.TWO_HOURS:
                continue
            false_readings = falsify_readings(readings, lie, first_interval * INTERVAL_MS)
            findings, end_height = (
                list_findings(network, starts[day], false_readings),
                intervals[start + count].height,
            )
            is_found = any(
                lie.meter in item.suspects or lie.meter >= network.site_count
                for item in findings
                if item.flag.heights[1] < end_height
            )
            is_wrong = any(item.flag.site not in (None, lie.meter) for item in findings)
            results[name].update({"trials": 1, "found": is_found, "honest site named": is_wrong})
    return results


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path)
    for name, default in (("--days", 30), ("--seed", 1), ("--starts", 500), ("--final-starts", 50)):
        parser.add_argument(name, type=int, default=default)
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    network, intervals, starts, readings = record_month(scenario, arguments.days)
    gain_study.print_study(network, intervals, arguments.starts, arguments.seed)
    results = run_final_trials(network, intervals, starts, readings, arguments.final_starts, arguments.seed)
    for name, counts in sorted(results.items()):
        print(f"final runs: {name}", dict(sorted(counts.items())))


if __name__ == "__main__":
    main()
