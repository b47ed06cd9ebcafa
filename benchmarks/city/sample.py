"""Checks a sample of a city's schedules against the dual bound, while its run goes on."""

import multiprocessing
import os

import msgspec

from gridquorum.config.process_settings import count_cores
from tests.oracle.checker import RunChecker

# The first schedule of each of these kinds: a trigger, and whether validators have failed by then.
SAMPLED_KINDS = (("roll", False), ("drift", False), ("roll", True))
LOWEST_PRIORITY = 19


def is_sampled(run, solve):
    for trigger, is_faulty in SAMPLED_KINDS:
        solves = (item for item in run.list_re_solves(is_faulty) if not item.failure)
        if solve is next((item for item in solves if item.trigger == trigger), None):
            return True
    return False


class SampleChecker:
    """A schedule of 40,000 sites takes 25 minutes of CPU time, and the launcher needs only one core."""

    def __init__(self, run, scenario_directory, output_directory, checks_all):
        # By solve: the oracle, and its pending results for the shares of the sites.
        self.checks = {}
        self._run, self._checks_all = run, checks_all
        self._directories = scenario_directory, output_directory
        self._job_count = count_cores()
        # Unlike an executor, a pool can end its running tasks.
        self._pool = multiprocessing.get_context("spawn").Pool(self._job_count, os.nice, [LOWEST_PRIORITY])

    def start_check(self, solve):
        """Call with the run's latest solve. Do nothing unless it is in the sample."""
        if solve.failure or not (self._checks_all or is_sampled(self._run, solve)):
            return
        previous = max((item.solve for item in self._run.solves[:-1] if not item.failure), default=None)
        report = {"validator_count": self._run.validator_count}
        oracle = RunChecker(*self._directories, report, self._job_count, uses_dual_bound=True)
        tasks = [(msgspec.to_builtins(solve), previous, shard) for shard in range(self._job_count)]
        self.checks[solve.solve] = oracle, self._pool.map_async(oracle.check_shard, tasks, chunksize=1)

    def iterate_results(self):
        for oracle, parts in self.checks.values():
            yield oracle.judge_cost(parts.get(), None)

    def close(self):
        self._pool.terminate()
