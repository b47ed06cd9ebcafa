"""Runs days of a scenario with fresh noise, and counts the intervals whose metered flows break a limit.

    python -m benchmarks.limits SCENARIO [--days 7] [--seed 100] [--without margins corrections]

Each day is its own district with real agents, and has its own seed. The cost is what the utility bills for
the metered energy, plus the devices' own costs under their set-points.
"""

import argparse
import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing import margins
from gridquorum.market.balancing.limits import list_limits
from gridquorum.market.solve import opening
from gridquorum.market.solve import triggers as solve_triggers
from gridquorum.market.topology.limit_flows import get_own_flows, list_limit_meters, split_directions
from gridquorum.protocol.units import HORIZON, HOUR_MS, QWH_PER_WH
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.forecast import Forecast

# Seconds of an interval at which the readings reach the ledger. Steps in the noise are at the boundaries.
BLOCK_TIMES_S = (6, 12, 18, *range(60, 901, 60))


def select_day(scenario, day, seed):
    """The profiles' days repeat, and each needs one more for its plans."""
    offset = day % ((scenario.end_interval - scenario.start_interval) // HORIZON - 1) * HORIZON
    columns = {name: np.append(item[offset:], item[-1:]) for name, item in scenario.forecast.columns.items()}
    forecast = Forecast(scenario.start_interval + offset, columns, scenario.forecast.timezone)
    start = scenario.start + timedelta(days=offset // HORIZON)
    return replace(
        scenario, start=start, forecast=forecast, seed=seed, end_interval=scenario.end_interval + 1
    )


def compute_cost_rate(agent):
    """Return the cost per hour of the site's set-points, without its grid."""
    planner, interval, rate = agent.planner, agent.controller.interval, 0.0
    for timeline, state in zip(planner.timelines, planner.project_states(interval + 1), strict=True):
        device, controls_kw = timeline.model.device, timeline.get_controls(planner.forecast, interval)

        def get_value(name, device=device):
            return planner.forecast.get_series(getattr(device, name, 0.0), interval, 1)[0]

        power_kw = sum(controls_kw)
        if device.type_name == "curtailable_load":
            power_kw = device.scale_kw * get_value("profile") - power_kw
        elif device.type_name == "thermal_zone":
            rate += device.violation_cost * max(get_value("min_c") - state, state - get_value("max_c"), 0)
        rate += get_value("cost_per_kwh") * power_kw + get_value("quadratic_cost") * power_kw**2
    return rate


def run_day(options, day):
    logging.disable(logging.WARNING)
    scenario = select_day(load_scenario(options.scenario), day, options.seed + day)
    totals, excesses_kw, limits_w = Counter(), [], {}
    grid = next(device for site in scenario.sites for device in site.devices if device.type_name == "grid")

    def observe_block(block, transition):
        totals["cost"] += totals["rate"] * max(block.time_ms - max(totals["time"], start_ms), 0) / HOUR_MS
        totals["time"] = block.time_ms
        totals["rate"] = sum(map(compute_cost_rate, district.agents)) if block.time_ms >= start_ms else 0
        bills, topology = transition.outcome.bills, transition.state.roster.topology
        if bills is None or bills.height != block.height:
            return
        meter_w = QWH_PER_WH * transition.state.metering.last_interval[0]
        flows_w = split_directions(get_own_flows(topology, meter_w[list_limit_meters(topology)]))
        by_limit = {key: flows_w[key] - item[..., 0] for key, item in limits_w[bills.interval].items()}
        if broken := {key: int(item.max()) / 1000 for key, item in by_limit.items() if item.max() > 0}:
            excesses_kw.append((bills.interval - scenario.start_interval, broken))
        import_kw = flows_w[0, 0, 1] / 1000
        price = grid.import_price if import_kw > 0 else grid.export_price
        totals["cost"] += import_kw / 4 * scenario.forecast.get_series(price, bills.interval, 1)[0]

    with ExitStack() as patches:
        if "margins" in options.without:

            def without_margins(topology, limits_w, errors_w, shift_w, _):
                return margins.compute_margins(
                    topology, limits_w, errors_w, shift_w, margins.MarginCuts(tuple(limits_w))
                )

            patches.enter_context(mock.patch.object(opening, "compute_margins", without_margins))
        if "corrections" in options.without:
            patches.enter_context(mock.patch.object(solve_triggers, "find_due_correction", lambda *_: None))
        start_ms = scenario.convert_minute_to_ms(0)
        district = InProcessDistrict(scenario, on_block=observe_block)
        for index in range(HORIZON):
            district.run_until(15 * index - 0.01)
            interval = scenario.start_interval + index
            limits_w[interval] = list_limits(district.state.balancing_input, interval)
            for time_s in BLOCK_TIMES_S[:-1]:
                district.run_until(15 * index + time_s / 60)
        district.run_until(15 * HORIZON + 0.01)
    solves = Counter(
        (end.trigger.name.lower(), "retried" if end.is_retried else "failed" if end.failure else "published")
        for end in district.solve_ends
    )
    return totals["cost"], excesses_kw, solves


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--days", type=int, default=7)
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--without", nargs="*", default=[], choices=["margins", "corrections"])
    options = parser.parse_args()
    total_cost, broken_count = 0.0, 0
    with ProcessPoolExecutor(options.workers) as pool:
        for day, (cost, excesses_kw, solves) in enumerate(
            pool.map(partial(run_day, options), range(options.days))
        ):
            print(
                f"day {day}: cost {cost:.2f}, {dict(solves)}, kW past each limit: {excesses_kw}", flush=True
            )
            total_cost, broken_count = total_cost + cost, broken_count + len(excesses_kw)
    print(
        f"{broken_count} of {options.days * HORIZON} intervals broke a limit; the cost was {total_cost:.2f}"
    )


if __name__ == "__main__":
    main()
