"""Times the sites' local steps in whole solves, and checks convexity and balance in each.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.local_solver SCENARIO_DIRECTORY [--solves 2] [--min-rounds 0]
"""

import argparse
import gc
import time
from pathlib import Path

import numpy as np

from tests.oracle.driver import Driver, load_district

PROCESS_COUNT = 31


def time_call(function, *arguments):
    """Return the result and the CPU time in ms."""
    start = time.thread_time()
    return function(*arguments), 1000 * (time.thread_time() - start)


class TimingDriver(Driver):
    def run_step(self, step):
        self.create_ms, self.step_ms = [], []
        return super().run_step(step)

    def create_problem(self, *arguments):
        problem, elapsed_ms = time_call(super().create_problem, *arguments)
        self.create_ms.append(elapsed_ms)
        return problem

    def solve_step(self, *arguments):
        plan, elapsed_ms = time_call(super().solve_step, *arguments)
        self.step_ms.append(elapsed_ms)
        return plan


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--solves", type=int, default=2)
    parser.add_argument("--min-rounds", type=int, default=0)
    options = parser.parse_args()
    driver = TimingDriver(*load_district(options.scenario_directory), min_round_count=options.min_rounds)
    gc.disable()  # A full collection over a whole district takes 50 ms, and would be charged to one site.

    print("CPU ms   rounds  create_problem  mean step  slowest site  slowest process  ... in round 1")
    for solve in range(options.solves):
        result = driver.run_step("r" if solve else "c")
        if not result.is_published:
            raise SystemExit(f"the solve did not balance in {result.round_count} rounds")
        create_ms, times_ms = driver.create_ms, np.reshape(driver.step_ms, (result.round_count, -1))
        process_ms = np.max(
            [times_ms[:, index::PROCESS_COUNT].sum(1) for index in range(PROCESS_COUNT)], axis=0
        )
        print(
            f"solve {solve + 1:<3}{len(times_ms):6}{np.mean(create_ms):16.2f}{times_ms.mean():11.3f}"
            f"{times_ms.max(1).mean():14.2f}{process_ms.mean():17.2f}{process_ms[0]:16.2f}"
        )


if __name__ == "__main__":
    main()
