"""Replays an honest run's intervals with one false meter, from thousands of random starts.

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

from gridquorum.market.reconciliation import gap_monitors
from gridquorum.market.transition import interval_end
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.scenario import load_scenario
from tests.market.metered_district import NOISE
from tests.market.metered_month import run_metering

SITE_GAIN, TWO_HOURS = 0.75, 8
CHECK_METER_GAINS = (0.9, 0.96, 0.98, 1.02, 1.04, 1.1)
LARGE_SHARE = 0.1


class Lie(NamedTuple):
    meter: int
    gain: float = SITE_GAIN
    # The share of the first interval in which the meter lies.
    first_share: float = 1
    bids_as_metered: bool = False
    is_since_founding: bool = False
    # A neighbour whose meter is suspended from `suspended_count` intervals before the lie.
    suspended_site: int | None = None
    suspended_count: int = 0


def record_intervals(scenario, day_count):
    """Return the district's MeterNetwork, and each interval's Observation."""
    with patch.object(interval_end, "check_interval", wraps=gap_monitors.check_interval) as spy:
        run_metering(scenario, day_count)
    return spy.call_args.args[0], [call.args[3] for call in spy.call_args_list]


def suspend_meter(network, observation, site):
    """Return the observation without the readings of `site`, whose row then stands in."""
    energy, is_silent = observation.energy, (np.arange(network.meter_count) == site)[:, None]
    net_wh = np.where(is_silent, observation.scheduled_wh, energy.net_wh)
    supply_wh, draw_wh = np.moveaxis(network.limits_wh, 2, 0)
    energy = energy._replace(
        net_wh=net_wh,
        gross_wh=np.where(is_silent, np.abs(net_wh), energy.gross_wh),
        quality=np.where(is_silent, Quality.ESTIMATED, energy.quality),
        is_open=energy.is_open | is_silent,
        is_inexact=energy.is_inexact | is_silent,
        has_reading=energy.has_reading & ~is_silent,
        is_lost=energy.is_lost | is_silent,
        slack_above_wh=np.where(is_silent, (draw_wh - net_wh).clip(0), energy.slack_above_wh),
        slack_below_wh=np.where(is_silent, (supply_wh + net_wh).clip(0), energy.slack_below_wh),
    )
    return observation._replace(energy=energy)


def replay_honestly(network, intervals):
    """Return the monitors before each interval, the finding count, and the highest share of the alarm."""
    history, finding_count, peak = [gap_monitors.GapMonitors()], 0, 0.0
    levels = gap_monitors.list_levels(network)
    for observation in intervals:
        monitors, findings = gap_monitors.check_interval(network, levels, history[-1], observation)
        history.append(monitors)
        finding_count += len(findings)
        for monitor in (level.monitor for level in monitors.levels):
            peak = max(peak, (monitor.excess_wh * (monitor.alarm_wh > 0) / monitor.alarm_wh.clip(1)).max())
    return history, finding_count, peak


def replay_lie(network, intervals, history, start, lie, interval_count):
    """Return the result after `interval_count` intervals, and whether an honest site was a suspect."""
    monitors = history[0 if lie.is_since_founding else start - lie.suspended_count]
    result, has_honest_suspect, levels = "undetected", False, gap_monitors.list_levels(network)
    suspects, unmatched_suspects = (), ()
    for index in range(-lie.suspended_count, interval_count):
        observation, gains = intervals[start + index], np.ones((network.meter_count, 1))
        gains[lie.meter] = 1 if index < 0 else lie.gain ** (1 if index else lie.first_share)
        energy, scheduled_wh = observation.energy, observation.scheduled_wh
        net_wh, gross_wh, lowered_wh = (
            np.rint(values * gains).astype(np.int64)
            for values in (energy.net_wh, energy.gross_wh, scheduled_wh)
        )
        observation = observation._replace(
            energy=energy._replace(net_wh=net_wh, gross_wh=gross_wh),
            scheduled_wh=lowered_wh if lie.bids_as_metered else scheduled_wh,
        )
        observation = suspend_meter(network, observation, lie.suspended_site)
        monitors, findings = gap_monitors.check_interval(network, levels, monitors, observation)
        if findings and index < 0:
            return "false alarm", False
        for finding in findings:
            flag = finding.flag
            if flag.site is not None:
                return "named" if flag.site == lie.meter else "honest site named", has_honest_suspect
            suspects, unmatched_suspects = finding.update_suspects(suspects, unmatched_suspects)
            result = "gap only"
        # A check meter that reads low makes a gap in the sites' favour, which blocks no payout.
        is_gap_positive = (lie.meter < network.site_count) == (lie.gain < 1)
        has_honest_suspect |= bool(set(suspects) - {lie.meter}) and is_gap_positive
        if lie.meter in suspects:
            result = "suspect"
    return result, has_honest_suspect


def draw_trials(network, window, generator):
    """Yield a name, a lie and a number of intervals, for one feeder and market."""
    feeder, market = generator.randrange(network.node_count - 1), generator.randrange(2)
    sites = np.flatnonzero(network.site_nodes[:, market] == 1 + feeder)
    energies_wh = sum(observation.energy.gross_wh[sites, market] for observation in window)
    shares, first_share = energies_wh / max(energies_wh.sum(), 1), generator.random()
    for site in generator.sample(sites[(shares >= 0.05) & (shares < LARGE_SHARE)].tolist() or [None], 1):
        if site is not None:
            yield "site with 5-10%", Lie(site, first_share=first_share), TWO_HOURS
    lie = Lie(network.site_count + feeder, generator.choice(CHECK_METER_GAINS), first_share)
    yield "check meter", lie, TWO_HOURS
    if is_long := generator.random() < 0.1:
        yield "check meter, after a day", lie, HORIZON
    if not (large := np.flatnonzero(shares >= LARGE_SHARE).tolist()):
        return
    index = generator.choice(large)
    lie = Lie(int(sites[index]), first_share=first_share)
    yield "large site", lie, TWO_HOURS
    yield "large site that bids as it meters", lie._replace(bids_as_metered=True), TWO_HOURS
    name = f"site with {'20% or more' if shares[index] >= 0.2 else '10-20%'} since the founding"
    yield name, Lie(lie.meter, is_since_founding=True), TWO_HOURS
    if is_long:
        yield "large site that bids as it meters, after a day", lie._replace(bids_as_metered=True), HORIZON
        yield f"{name}, after a day", Lie(lie.meter, is_since_founding=True), HORIZON
    # The neighbour with the widest range that is under half of the theft.
    ranges_w = network.connections_w[sites, market].sum(axis=1)
    theft_w = (1 - SITE_GAIN) * energies_wh[index] / 2
    if (is_eligible := (2 * ranges_w < theft_w) & (ranges_w > 0)).any():
        neighbour, count = int(sites[np.argmax(ranges_w * is_eligible)]), generator.choice((0, 1, 4, 16, 48))
        yield (
            "large site beside a suspended meter",
            lie._replace(suspended_site=neighbour, suspended_count=count),
            TWO_HOURS,
        )


def run_trials(network, intervals, history, start_count, seed):
    generator, results = random.Random(seed), defaultdict(Counter)
    for _ in range(start_count):
        start = generator.randrange(HORIZON // 2, len(intervals) - HORIZON)
        for name, lie, count in draw_trials(network, intervals[start : start + TWO_HOURS], generator):
            result, has_honest_suspect = replay_lie(network, intervals, history, start, lie, count)
            results[name].update({"trials": 1, result: 1, "honest suspect": has_honest_suspect})
    return results


def print_study(network, intervals, start_count, seed):
    history, finding_count, peak = replay_honestly(network, intervals)
    print(f"honest: {finding_count} findings; the highest excess was {peak:.2f} of the alarm")
    for name, counts in sorted(run_trials(network, intervals, history, start_count, seed).items()):
        print(name, dict(sorted(counts.items())))


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--starts", type=int, default=1000)
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    print_study(*record_intervals(scenario, arguments.days), arguments.starts, arguments.seed)


if __name__ == "__main__":
    main()
