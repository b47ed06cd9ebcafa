"""Times execute_block on rounds in which every site bids, with synthetic sites so that any size is quick.

python -m benchmarks.execute_block [--sites 400 4000] [--repeats 20]
"""

import argparse
import resource
import time

import numpy as np

from gridquorum import market
from tests.market.district import District

# Enough to fill the convexity history and the window of late rounds.
WARM_UP_ROUND_COUNT = 14


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--repeats", type=int, default=20)
    options = parser.parse_args()
    print("sites  CPU ms: min  median  peak MB")
    for site_count in options.sites:
        district = District(site_count, min_round_count=2 * WARM_UP_ROUND_COUNT)
        district.open_solve()
        for _ in range(WARM_UP_ROUND_COUNT):
            district.commit(district.create_bids())
        block = market.BlockInput(district.height + 1, 0, district.time_ms + 1, True, district.create_bids())
        times_ms = []
        for _ in range(options.repeats):
            start = time.thread_time()
            transition = market.execute_block(district.state, block)
            times_ms.append(1000 * (time.thread_time() - start))
        if transition.outcome.rejections or transition.outcome.solve_end:
            raise SystemExit("the timed block was not an ordinary round")
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
        print(f"{site_count:5}{min(times_ms):13.1f}{np.median(times_ms):8.1f}{peak_mb:9}")


if __name__ == "__main__":
    main()
