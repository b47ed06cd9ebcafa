"""Times the sites' local steps in whole solves, and checks convexity and balance in each.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.local_solver SCENARIO_DIRECTORY [--solves 2] [--min-rounds 0]
"""

import argparse
import gc
import time
from pathlib import Path

import numpy as np

from gridquorum.kernels import load_kernels
from tests.oracle.driver import Driver, load_district


def time_call(function, *arguments):
    """Return the result and the CPU time in ms."""
    start = time.thread_time()
    return function(*arguments), 1000 * (time.thread_time() - start)


class TimingDriver(Driver):
    def run_step(self, step):
        self.create_ms, self.step_ms, self.stage_ms = [], [], []
        return super().run_step(step)

    def create_problem(self, *arguments):
        problem, elapsed_ms = time_call(super().create_problem, *arguments)
        self.create_ms.append(elapsed_ms)
        return problem

    def apply_stage(self, commitment, problem, *arguments):
        staged, elapsed_ms = time_call(super().apply_stage, commitment, problem, *arguments)
        self.stage_ms += [elapsed_ms] * problem.is_relaxed
        return staged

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
    load_kernels()
    gc.disable()  # A full collection over a whole district takes 50 ms, and would be charged to one site.

    print("CPU ms    steps  create_problem       mean step        p99 step    slowest step")
    for solve in range(options.solves):
        result = driver.run_step("r" if solve else "c")
        if not result.is_published:
            raise SystemExit(f"the solve did not balance in {result.round_count} rounds")
        times_ms = (
            np.mean(driver.create_ms),
            np.mean(driver.step_ms),
            *np.percentile(driver.step_ms, (99, 100)),
        )
        print(f"solve {solve + 1:<3}{len(driver.step_ms):6}", *(f"{time_ms:15.3f}" for time_ms in times_ms))
        if driver.stage_ms:
            mean_ms, max_ms = np.mean(driver.stage_ms), max(driver.stage_ms)
            print(f"  {len(driver.stage_ms)} commitments of a site: mean {mean_ms:.1f}, slowest {max_ms:.1f}")


if __name__ == "__main__":
    main()
