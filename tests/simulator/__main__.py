"""Runs a range of seeds, and prints each failure with its command and a summary of what was covered."""

import argparse
import logging
import signal
import sys
import time
import traceback
from collections import Counter
from contextlib import nullcontext
from functools import partial
from multiprocessing import Pool

from tests.simulator.adversaries.disk_filler import DiskFiller
from tests.simulator.handover import run_handover_seed
from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.run import ADVERSARIES, run_seed
from tests.simulator.witnesses import run_witness_seed

# Times the square of the validator count: about a hundred times a typical seed.
CPU_LIMIT_SECONDS = 3
ADVERSARIES_BY_NAME = {classes[0].__name__: classes for classes in (*ADVERSARIES, [DiskFiller])}


def raise_timeout(*_):
    raise TimeoutError("the seed exceeded its CPU limit, as an endless loop does")


def try_seed(run, validator_count, planted_bug, seed):
    """Return the seed, its coverage counts, and its traceback if it failed."""
    logging.disable()
    start_seconds = time.process_time()
    signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, CPU_LIMIT_SECONDS * max(validator_count, 4) ** 2)
    try:
        with PLANTED_BUGS[planted_bug]() if planted_bug else nullcontext():
            coverage, failure = run(seed, validator_count).count_coverage(), None
    except Exception:
        coverage, failure = Counter(), traceback.format_exc(limit=-6)
    signal.setitimer(signal.ITIMER_VIRTUAL, 0)
    coverage["cpu_ms"] = round(1000 * (time.process_time() - start_seconds))
    return seed, coverage, failure


def parse_seeds(text):
    first, _, end = text.partition(":")
    return range(int(first), int(end) if end else int(first) + 1)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--seeds", type=parse_seeds, default="0:100", help="A, or A:B without B")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--handover", action="store_true", help="replace validators during each seed")
    parser.add_argument(
        "--witnesses",
        action="store_true",
        help="roll back a quorum, and restart one, beside hostile witnesses",
    )
    parser.add_argument("--byzantine", action="store_true", help="with --witnesses: also beside adversaries")
    parser.add_argument("--lanes", action="store_true", help="odd validators check votes in groups")
    parser.add_argument("--planted-bug", choices=PLANTED_BUGS, help="shows how many seeds catch this bug")
    parser.add_argument(
        "--adversary", choices=ADVERSARIES_BY_NAME, help="of the last f validators in every seed"
    )
    arguments = parser.parse_args()
    if bool(arguments.adversary) + arguments.handover + arguments.witnesses > 1:
        parser.error("--adversary, --handover and --witnesses exclude each other")
    run = run_handover_seed if arguments.handover else run_witness_seed if arguments.witnesses else run_seed
    if arguments.byzantine:
        if not arguments.witnesses:
            parser.error("--byzantine needs --witnesses")
        run = partial(run, has_adversaries=True)
    if arguments.lanes:
        run = partial(run, has_lanes=True)
    if arguments.adversary:
        indexes = range(arguments.validators - (arguments.validators - 1) // 3, arguments.validators)
        run = partial(run, adversaries=dict.fromkeys(indexes, ADVERSARIES_BY_NAME[arguments.adversary]))
    totals, failed_seeds = Counter(), []
    with Pool(arguments.jobs) as pool:
        for seed, coverage, failure in pool.imap_unordered(
            partial(try_seed, run, arguments.validators, arguments.planted_bug), arguments.seeds
        ):
            totals.update(coverage)
            if failure:
                failed_seeds.append(seed)
                command = f"{parser.prog} --validators {arguments.validators} --seeds {seed}"
                command += " --handover" if arguments.handover else ""
                command += " --witnesses" if arguments.witnesses else ""
                command += " --byzantine" if arguments.byzantine else ""
                command += " --lanes" if arguments.lanes else ""
                command += f" --planted-bug {arguments.planted_bug}" if arguments.planted_bug else ""
                command += f" --adversary {arguments.adversary}" if arguments.adversary else ""
                print(f"FAILED seed {seed}: {command}\n{failure}", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{name:<28}{count:>14,}")
    passed_count = len(arguments.seeds) - len(failed_seeds)
    print(
        f"{arguments.validators} validators: {passed_count} seeds passed, {len(failed_seeds)} failed",
        *sorted(failed_seeds),
    )
    return bool(failed_seeds)


if __name__ == "__main__":
    sys.exit(main())
