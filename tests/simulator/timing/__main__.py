"""Prints the virtual time of solves with the next f leaders faulty. The fault starts in the first solve."""

import argparse
import logging
import sys
from multiprocessing import Pool

from tests.simulator.__main__ import parse_seeds
from tests.simulator.checkers import CheckError
from tests.simulator.cluster import Settings
from tests.simulator.timing.run import MODES, time_solves
from tests.simulator.timing.timed_host import FITTED_SITE_COUNT


def describe_run(task):
    """Return the line to print, and whether the run passed its checks."""
    mode, seed, arguments = task
    logging.disable()
    try:
        times = time_solves(
            mode,
            seed,
            arguments.validators,
            arguments.rounds,
            arguments.solves,
            arguments.latency_ms,
            arguments.max_cost_factor,
            loss_share=arguments.loss_percent / 100,
            retransmission_timeout_ms=arguments.retransmission_ms,
            uplink_mbit_per_s=arguments.uplink_mbit,
            bid_signatures_ms=arguments.bid_signatures_ms,
            site_factor=arguments.sites / FITTED_SITE_COUNT,
            **({"active_set_min_site_count": 0} if arguments.active_sets else {}),
        )
    except CheckError as error:
        return f"{mode:16}seed {seed}: {str(error).splitlines()[0]}", False
    columns = (
        f"{item.duration_ms / 1000:6.2f} s {item.round_count:3} rounds {item.leader_change_count:2} terms "
        f"{item.held_site_count} held"
        for item in times
    )
    return f"{mode:16}seed {seed}: " + " |".join(columns), True


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator.timing", description=__doc__)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--rounds", type=int, default=12, help="the least number of rounds per solve")
    parser.add_argument("--active-sets", action="store_true", help="instead of full rounds")
    parser.add_argument("--solves", type=int, default=2)
    parser.add_argument("--latency-ms", type=float, default=0.5, help="of one message")
    parser.add_argument("--loss-percent", type=float, default=0.0, help="of all messages")
    parser.add_argument(
        "--retransmission-ms",
        type=float,
        default=Settings.retransmission_timeout_ms,
        help="of half of the losses",
    )
    parser.add_argument("--uplink-mbit", type=float, default=0.0, help="per second and validator")
    parser.add_argument(
        "--bid-signatures-ms", type=float, default=Settings.bid_signatures_ms, help="per 400 bids"
    )
    parser.add_argument("--sites", type=int, default=FITTED_SITE_COUNT, help="scales the costs per site")
    parser.add_argument(
        "--max-cost-factor", type=float, default=1.0, help="the slowest machine against the fastest"
    )
    parser.add_argument("--seeds", type=parse_seeds, default="0", help="A, or A:B without B")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    tasks = [(mode, seed, arguments) for mode in arguments.modes for seed in arguments.seeds]
    failure_count = 0
    with Pool(arguments.jobs) as pool:
        for line, has_passed in pool.imap(describe_run, tasks):
            print(line, flush=True)
            failure_count += not has_passed
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
