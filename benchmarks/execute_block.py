"""Times execute_block on rounds in which every site bids, with synthetic sites so that any size is quick.

    python -m benchmarks.execute_block [--sites 400 4000] [--seconds 3] [--processes 32]

With several processes, all of them execute at the same time, as validators on one machine do.
"""

import argparse
import multiprocessing
import resource
import time

import numpy as np

from gridquorum import market
from gridquorum.protocol.entry_table import EntryTable
from tests.market.district import District

# Enough to fill the convexity history and the window of late rounds.
WARM_UP_ROUND_COUNT = 14


def time_blocks(site_count, duration_s, barrier):
    """Return the median CPU time of a block in ms, and the process's peak memory in MB."""
    district = District(site_count, min_round_count=2 * WARM_UP_ROUND_COUNT)
    district.open_solve()
    for _ in range(WARM_UP_ROUND_COUNT):
        district.commit(district.create_bids())
    block = market.BlockInput(
        district.height + 1, 0, district.time_ms + 1, True, EntryTable.from_entries(district.create_bids())
    )
    barrier.wait()
    times_ms, end_s = [], time.monotonic() + duration_s
    while time.monotonic() < end_s:
        start_s = time.thread_time()
        outcome = market.execute_block(district.state, block).outcome
        times_ms.append(1000 * (time.thread_time() - start_s))
        if outcome.rejections or outcome.solve_end:
            raise RuntimeError("the timed block was not an ordinary round")
    return np.median(times_ms), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    print("sites  CPU ms: median  slowest process  peak MB")
    for site_count in options.sites:
        with multiprocessing.Manager() as manager, multiprocessing.Pool(options.processes) as pool:
            arguments = site_count, options.seconds, manager.Barrier(options.processes)
            times_ms, peaks_mb = zip(
                *pool.starmap(time_blocks, [arguments] * options.processes, 1), strict=True
            )
        print(f"{site_count:5}{np.median(times_ms):16.1f}{max(times_ms):17.1f}{max(peaks_mb):9}")


if __name__ == "__main__":
    main()
