"""Runs a node's jobs: on threads in a large district, or else inline (journal/workers.md)."""

import asyncio
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Final

from gridquorum.config.process_settings import count_cores
from gridquorum.protocol.votes import Committee
from gridquorum.validator.effects import Job, JobKind

# Below this, no job takes long enough to pay for the switches between threads.
MIN_SITE_COUNT_FOR_WORKERS: Final = 2000
MAX_WORKER_COUNT: Final = 7
# A write, a sync, an execution and the jobs of all signature queues, so that no job waits for a thread.
MAX_JOB_COUNT: Final = 3 * MAX_WORKER_COUNT + 5
# The event loop waits this long for the GIL after each system call while a block is being executed.
SWITCH_INTERVAL_S: Final = 0.0002


def choose_worker_count(site_count: int, committee: Committee, index: int) -> int:
    """Workers need idle cores. Validators whose cards name one host, as in a simulation, share its cores."""
    if site_count < MIN_SITE_COUNT_FOR_WORKERS:
        return 0
    local_count = sum(card.host == committee.cards[index].host for card in committee.cards)
    return min(max(count_cores() // local_count - 1, 0), MAX_WORKER_COUNT)


class Workers:
    def __init__(self, worker_count: int) -> None:
        sys.setswitchinterval(SWITCH_INTERVAL_S)
        self._threads = ThreadPoolExecutor(MAX_JOB_COUNT, "job")
        self._precheck_threads = ThreadPoolExecutor(worker_count, "precheck")

    def start_job(self, job: Job, finish: Callable[[Job, object], None]) -> None:
        """`finish` is called on the event loop, whose exception handler gets an error of `job`."""
        threads = self._precheck_threads if job.kind is JobKind.PRECHECK else self._threads
        future = asyncio.get_running_loop().run_in_executor(threads, job.run)
        future.add_done_callback(lambda _: finish(job, future.result()))

    def close(self) -> None:
        """Wait for the running jobs, since a sync uses the disk."""
        self._precheck_threads.shutdown()
        self._threads.shutdown()
