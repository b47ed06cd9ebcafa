"""Counts the flags and limits that honest sites get in long runs across both clock changes.

Run it from the repository's root: python -m benchmarks.honest_runs [--sites 100] [--days 30] [--seeds 1 2]
It also prints each innocent condition as the run showed it. It exits with 1 on a flag, a payout block, a
limit within a site's metered range, a site that a retry holds, or a condition that no run showed.
"""

import argparse
import datetime
import json
import logging
import multiprocessing
import sys
import tempfile
from collections import Counter
from itertools import chain
from pathlib import Path

import numpy as np

from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, MARKETS
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import Generator
from tests.attacks.honest_run import ENERGY_CENTRE, RESTARTING_FACTORY, add_disruptions
from tests.site.builders import list_set_points

# The days from a generated season's start to the next clock change in London.
CLOCK_CHANGE_DAY_BY_SEASON = {"winter": 75, "autumn": 19}
SHUTDOWN_INTERVAL_COUNT = HORIZON + 36
MIN_RUNNING_KW = 1
# Bill lines, accounts and solves of a site, that an honest district must not have.
FAULT_COUNTS = ("penalty", "blocked_payout", "default", "limited_within_metered_range", "held_in_retry")


class HonestRun:
    def __init__(self, scenario):
        self.scenario, self.counts = scenario, Counter()
        self.district = InProcessDistrict(scenario, reading_period_ms=INTERVAL_MS, on_block=self._count_block)
        self._meter_errors, self._factory_loads_kw, self._first_standby_indexes = [], [], {}
        self._envelope_w = 0

    def run_intervals(self, interval_count):
        district, site_count = self.district, len(self.scenario.sites)
        for index in range(interval_count):
            district.run_until(15 * index + 14.9)
            true_wh = district.physics.compute_power_w()[:site_count, ELECTRICITY] / 4
            self._observe_devices(index)
            district.run_until(15 * index + 15)
            for summary, bills in district.bills:
                price, shadow_price = summary.prices_micros_per_kwh, summary.shadow_prices_micros_per_kwh
                if price != shadow_price:
                    is_full_cap = (
                        self.district.state.roster.parameters.billing.price_cap_micros_per_kwh in price
                    )
                    self.counts["intervals_at_full_cap" if is_full_cap else "intervals_at_fallen_cap"] += 1
                metered_wh = np.array([bill.metered_wh[ELECTRICITY] for bill in bills])
                self._meter_errors.append(np.where(true_wh > 5000, metered_wh / (true_wh + 1e-9) - 1, np.nan))
                self.counts.update(line.kind.name.lower() for bill in bills for line in bill.lines)
                self.counts["blocked_payout"] += sum(bill.account.blocked_micros > 0 for bill in bills)
            district.bills.clear()

    def describe_conditions(self):
        """Each value is 0 or empty if its condition did not occur."""
        scenario, loads_kw = self.scenario, self._factory_loads_kw
        errors = np.ma.masked_invalid(self._meter_errors)
        # The true power is sampled once per interval, so a few samples do not show a meter's gain.
        errors = errors[:, errors.count(0) >= HORIZON // 2]
        gain_errors = np.ma.median(errors, 0)
        end = scenario.start + datetime.timedelta(minutes=15 * len(loads_kw))
        start_offset, end_offset = (
            time.astimezone(scenario.forecast.timezone).utcoffset() for time in (scenario.start, end)
        )
        # Within the first day no bid needs a notice.
        first_runs = Counter(
            market for (_, market), index in self._first_standby_indexes.items() if index >= HORIZON
        )
        return {
            "max_gain_error": round(float(abs(gain_errors).max()), 4),
            # The median absolute deviation of a normal distribution is 0.6745 standard deviations.
            "reading_noise": round(float(np.ma.median(abs(errors - gain_errors))) / 0.6745, 4),
            "feeder_loss_fraction": scenario.feeder_loss_fraction,
            "forecast_error_fraction": scenario.forecast_error_fraction,
            "events": Counter(type(event).__name__ for event in scenario.events),
            **{key: self.counts[key] for key in ("intervals_at_full_cap", "intervals_at_fallen_cap")},
            "failed_solves": sum(
                bool(end.failure) and not end.is_retried for end in self.district.solve_ends
            ),
            "factory_restart_hour": int(np.argmax(np.array(loads_kw) > MIN_RUNNING_KW)) / 4,
            **{f"first_standby_runs_{market}": first_runs[market] for market in MARKETS},
            "clock_change_hours": (end_offset - start_offset).total_seconds() / 3600,
        }

    def _observe_devices(self, index):
        agents, interval = self.district.agents, self.scenario.start_interval + index
        set_points = list_set_points(agents[RESTARTING_FACTORY].planner, interval)
        loads = (point for point in set_points if point.device.type_name == "fixed_load")
        self._factory_loads_kw.append(sum(point.draw_kw[ELECTRICITY] for point in loads))
        for site, agent in enumerate(agents[:ENERGY_CENTRE]):
            for point in list_set_points(agent.planner, interval):
                if isinstance(point.device, Generator) and -sum(point.draw_kw) > MIN_RUNNING_KW:
                    self._first_standby_indexes.setdefault((site, point.device.market), index)

    def _count_block(self, block, transition):
        bids = [entry.payload for entry in block.entries if isinstance(entry.payload, Bid)]
        self.counts.update(bids=len(bids), notices=sum(bid.has_notice for bid in bids))
        if (solve := transition.state.solve) is not None and solve.round == 1:
            state, allowed_w = transition.state, solve.bids.limits.allowed_w
            connections_w = state.roster.topology.connections_w
            self._envelope_w = np.maximum(self._envelope_w, state.credit.ranges.envelope_w)
            is_within_range = allowed_w < np.minimum(self._envelope_w, connections_w)
            containment = solve.task.containment
            self.counts.update(
                narrowed_retries=containment is not None,
                held_in_retry=len(containment.held_sites) if containment else 0,
                limited_site_solves=int((allowed_w < connections_w).any((1, 2)).sum()),
                limited_within_metered_range=int(is_within_range.any((1, 2)).sum()),
            )


def run_district(site_count, day_count, events_per_day, season, seed):
    """Return the faults of one run, and its conditions."""
    start_day = max(CLOCK_CHANGE_DAY_BY_SEASON[season] - day_count // 2, 0)
    with tempfile.TemporaryDirectory() as directory:
        generate_scenario(Path(directory), site_count, season, start_day + day_count + 1, seed)
        scenario = load_scenario(Path(directory))
    scenario = add_disruptions(scenario, start_day, SHUTDOWN_INTERVAL_COUNT, 1440 * day_count, events_per_day)
    run = HonestRun(scenario)
    run.run_intervals(HORIZON * day_count)
    district, conditions = run.district, run.describe_conditions()
    result = {
        "season": season,
        "seed": seed,
        "flags": Counter(flag.rule for flag in district.flags),
        **{
            key: run.counts[key]
            for key in (
                *FAULT_COUNTS,
                "failed_solve",
                "missed_row",
                "withdrawn_supply",
                "narrowed_retries",
            )
        },
        "solves": len(district.solve_ends),
        **{key: run.counts[key] for key in ("bids", "notices", "limited_site_solves")},
        **conditions,
    }
    print(json.dumps(result), flush=True)
    faults = [
        *map(str, district.flags),
        *(f"{key} = {run.counts[key]}" for key in FAULT_COUNTS if run.counts[key]),
    ]
    return [f"{season}, seed {seed}: {fault}" for fault in faults], conditions


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--events-per-day", type=int, default=24)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    sizes = (arguments.sites, arguments.days, arguments.events_per_day)
    jobs = [(*sizes, season, seed) for season in CLOCK_CHANGE_DAY_BY_SEASON for seed in arguments.seeds]
    with multiprocessing.get_context("fork").Pool(len(jobs)) as pool:
        faults, conditions = zip(*pool.starmap(run_district, jobs), strict=True)
    faults = [
        *chain(*faults),
        *(f"no {key}" for key in conditions[0] if not any(item[key] for item in conditions)),
    ]
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
