"""Settles a month of honest sites with the final run, and repeats the trials of `tests/market/gain_study.py`.

python -m tests.final_run.month_study SCENARIO [--days N] [--seed N] [--starts N] [--final-starts N]

It counts the trials in which a false meter is named or a suspect, or opens a case, within two hours.
"""

import argparse
import random
from collections import Counter, defaultdict
from copy import copy
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.network import create_network
from gridquorum.market.metering.pages import REGISTERS_WH, TIME_MS
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.gap_monitors import (
    GapMonitors,
    Observation,
    check_interval,
    list_levels,
)
from gridquorum.market.settlement import open_days
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, QWH_PER_WH
from gridquorum.simulation.scenario import load_scenario
from tests.final_run.recording import record_districts
from tests.market import gain_study
from tests.market.metered_district import NOISE


def create_prompt_check(topology):
    """Return a replacement of `gain_study.check_interval`."""
    network = create_network(topology)
    levels, zeros = list_levels(network), np.zeros((network.meter_count, 2), np.int64)

    def check_promptly(_, monitors, deliveries, scheduled_w, table, suspended_site=None):
        is_silent = (np.arange(len(zeros)) == suspended_site)[:, None] | (zeros > 0)
        rows_wh = scheduled_w // QWH_PER_WH
        net_wh = np.where(is_silent, rows_wh, deliveries.net_wh)
        supply_wh, draw_wh = np.moveaxis(network.limits_wh, 2, 0)
        energy = Series(
            net_wh,
            np.where(is_silent, np.abs(net_wh), deliveries.gross_wh),
            np.where(is_silent, Quality.ESTIMATED, Quality.MEASURED),
            is_open=is_silent,
            is_inexact=is_silent,
            has_reading=~is_silent,
            is_lost=is_silent,
            slack_above_wh=(draw_wh - net_wh).clip(0) * is_silent,
            slack_below_wh=(supply_wh + net_wh).clip(0) * is_silent,
            offset_wh=zeros,
        )
        return check_interval(
            network,
            levels,
            monitors,
            Observation(energy, rows_wh, zeros + 2, zeros, None, network.parameters, 1),
        )

    return check_promptly


def run_prompt_trials(topology, intervals, start_count, seed):
    check_promptly, history, finding_count = create_prompt_check(topology), [GapMonitors()], 0
    for interval in intervals:
        monitors, findings = check_promptly(topology, history[-1], *interval)
        history.append(monitors)
        finding_count += len(findings)
    print(f"prompt checks of the honest month: {finding_count} findings")
    with mock.patch.object(gain_study, "check_interval", check_promptly):
        return gain_study.run_trials(topology, intervals, history, start_count, seed)


def settle_day(ledger, readings):
    """Return a copy of `ledger` after the run of its oldest day."""
    ledger, start_ms = copy(ledger), ledger.days.first_open_interval * INTERVAL_MS
    ledger.findings, ledger.bills, ledger.summaries = [], [], []
    end_ms = start_ms + (HORIZON + open_days.REPORTED_INTERVAL_COUNT) * INTERVAL_MS
    ledger.days = replace(ledger.days, pages={})
    ledger.add_readings(
        {
            meter: rows[(start_ms <= rows[:, TIME_MS]) & (rows[:, TIME_MS] <= end_ms)]
            for meter, rows in readings.items()
        }
    )
    while not ledger.summaries:
        ledger.advance_run()
    return ledger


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


def run_final_trials(topology, intervals, ledgers, readings, start_count, seed):
    """Each trial is a whole run of the day in which the lie begins. Also count the online tests' results."""
    generator, results = random.Random(seed), defaultdict(Counter)
    history = gain_study.replay_honestly(topology, intervals)[0]
    for _ in range(start_count):
        day, index = generator.randrange(1, len(ledgers) - 2), generator.randrange(HORIZON // 2, HORIZON - 8)
        start, first_interval = day * HORIZON + index, ledgers[day].days.first_open_interval + index
        for name, lie, count in gain_study.draw_trials(topology, intervals[start : start + 8], generator):
            if lie.bids_as_metered or lie.is_since_founding or count > gain_study.TWO_HOURS:
                continue
            ledger = settle_day(ledgers[day], falsify_readings(readings, lie, first_interval * INTERVAL_MS))
            findings = [item for item in ledger.findings if item.flag.heights[1] < first_interval + count]
            is_found = any(
                lie.meter in item.suspects or lie.meter >= topology.site_count for item in findings
            )
            online = gain_study.replay_lie(topology, intervals, history, start, lie, count)[0]
            results[name].update(
                {
                    "trials": 1,
                    "final": is_found,
                    "online": online in ("named", "held")
                    or (lie.meter >= topology.site_count and online == "gap only"),
                    "honest site named": any(
                        item.flag.site not in (None, lie.meter) for item in ledger.findings
                    ),
                }
            )
    return results


def print_results(title, results):
    print(title)
    for name, counts in sorted(results.items()):
        print(f"  {name}: {dict(sorted(counts.items()))}", flush=True)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path)
    for name, default in (("--days", 30), ("--seed", 1), ("--starts", 500), ("--final-starts", 50)):
        parser.add_argument(name, type=int, default=default)
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    with record_districts() as recordings:
        topology, intervals = gain_study.record_intervals(scenario, arguments.days)
    ledgers, readings = [recordings[0].start_ledger()], recordings[0].list_readings()
    for _ in range(arguments.days):
        ledgers.append(settle_day(ledgers[-1], readings))
    codes = b"".join(item.qualities for ledger in ledgers for bill in ledger.bills for item in bill.energies)
    qualities = {Quality(code).name: count for code, count in Counter(codes).items()}
    print(
        f"final runs of the honest month: {sum(len(item.findings) for item in ledgers)} findings, {qualities}"
    )
    trial_arguments = arguments.starts, arguments.seed
    history = gain_study.replay_honestly(topology, intervals)[0]
    print_results("online", gain_study.run_trials(topology, intervals, history, *trial_arguments))
    print_results("prompt", run_prompt_trials(topology, intervals, *trial_arguments))
    print_results(
        "final",
        run_final_trials(topology, intervals, ledgers, readings, arguments.final_starts, arguments.seed),
    )


if __name__ == "__main__":
    main()
