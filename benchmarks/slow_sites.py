"""Runs the workload of `benchmarks.resolve --site-faults` in one process, in simulated time.

    python -m benchmarks.slow_sites --site-faults rough [--congested] [--sites 100] [--seeds 4] [--jobs 4]

The market, the agents, the meters and the leader's collection window are the real ones. Consensus and the
local solves take a fixed time. No schedule is checked.
"""

import argparse
import logging
import math
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import get_args

from benchmarks.faults import INTERVAL_MINUTES, SITE_FAULT_HELP, SiteFaults, create_site_events
from benchmarks.resolve import CONGESTION_HELP, create_load_steps, get_feeder_options
from benchmarks.waits import RoundWaits, print_round_waits, print_trigger_delays
from gridquorum import market
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.payloads import Bid
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.progress import describe_solve
from gridquorum.simulation.report import FailureReport, SolveReport, convert_to_minute
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import PooledBatch

# From a proposal until its round opens, and from then until the leader has a punctual bid.
CONSENSUS_MS, ANSWER_MS = 20, 35
RELAY_COUNT = 31


class TimedDistrict(InProcessDistrict):
    """A round ends when the leader's collection does."""

    def __init__(self, scenario):
        self.solves, self.waits = [], RoundWaits(scenario)
        self._collection = self._start_ms = None
        super().__init__(scenario, on_block=self._record_block)

    def submit(self, entry, delay_ms=0):
        super().submit(entry, CONSENSUS_MS + ANSWER_MS + delay_ms)

    def _choose_block_time_ms(self, end_ms):
        if (open_round := market.get_open_round(self.state)) is None:
            return super()._choose_block_time_ms(end_ms)
        opened_ms = self.time_ms + CONSENSUS_MS
        self._collection = collection = Collection(
            open_round, opened_ms, self._collection, len(self.agents), RELAY_COUNT
        )
        completion_ms = math.inf
        for due_ms, entry in sorted(self._queue, key=lambda item: item[0]):
            # The validators see the bids that come while the block is under way.
            if due_ms > min(completion_ms, collection.window_end_ms) + CONSENSUS_MS:
                break
            if isinstance(bid := entry.payload, Bid):
                bidders = {(bid.solve, bid.round, bid.view): {bid.site}}
                collection.add(PooledBatch(Batch(0, 0, ()), 0, 0, True, bidders, due_ms), due_ms)
                if not collection.missing_sites:
                    completion_ms = min(completion_ms, max(due_ms, opened_ms))
        return round(min(completion_ms, collection.window_end_ms))

    def _record_block(self, block, transition):
        self.waits.record_state(transition.state)
        outcome = transition.outcome
        if end := outcome.solve_end:
            failure = end.failure and FailureReport(
                end.failure.cause.name.lower(),
                f"market {end.failure.market}",
                f"interval {end.failure.interval}",
                end.failure.imbalance_w / 1000,
                [self._scenario.sites[site].id for site in end.failure.sites],
            )
            self.solves.append(
                SolveReport(
                    solve=end.solve,
                    trigger=end.trigger.name.lower(),
                    outcome="failed" if failure else "published",
                    round_count=end.round_count,
                    submission_count=end.submission_count,
                    duration_seconds=(block.time_ms - self._start_ms) / 1000,
                    height=block.height,
                    max_imbalance_kw=end.max_imbalance_w / 1000,
                    start_minute=convert_to_minute(self._start_ms, self._scenario.start_interval),
                    first_interval_start="",
                    failure=failure,
                    held_site_count=0 if failure else sum(row.is_held for row in self._rows),
                    is_certified=None if failure else outcome.schedule.is_certified,
                )
            )
        if end or self._start_ms is None:
            self._start_ms = block.time_ms if outcome.open_solve else None


def create_scenario(seed, options):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate_scenario(
            directory, options.sites, options.season, 1, seed, **get_feeder_options(options.congested)
        )
        scenario = load_scenario(directory)
        steps = create_load_steps(
            scenario, 1 + int(options.minutes // INTERVAL_MINUTES), options.steps_per_interval
        )
        return add_events(directory, steps + create_site_events(scenario, steps, options.site_faults, seed))


def run_district(seed, options):
    logging.disable(logging.WARNING)
    district = TimedDistrict(create_scenario(seed, options))
    district.run_until(options.minutes)
    if options.verbose:
        print("\n".join(f"seed {seed}, {describe_solve(solve)}" for solve in district.solves), flush=True)
    return district.solves, district.waits.durations_ms


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--site-faults",
        choices=get_args(SiteFaults),
        default="rough",
        help=SITE_FAULT_HELP.replace("%", "%%"),
    )
    parser.add_argument("--congested", action="store_true", help=CONGESTION_HELP)
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--season", default="winter")
    parser.add_argument("--minutes", type=float, default=6)
    parser.add_argument("--steps-per-interval", type=int, choices=range(1, 5), default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--verbose", action="store_true", help="Print each solve.")
    return parser


def main():
    options = create_parser().parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs, waits = zip(*pool.map(partial(run_district, options=options), seeds), strict=True)
    print_round_waits(waits)
    print_trigger_delays(runs, options.minutes)


if __name__ == "__main__":
    main()
