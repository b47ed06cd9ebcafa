"""Runs an audit's independent checks on several cores."""

import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, wait
from typing import Final

from gridquorum.audit.findings import FaultError, Findings

PROGRESS_PERIOD_S: Final = 0.25
_NO_FAULT_HEIGHT: Final = 1 << 62
# Forked workers inherit the opened ledgers, whose logs are then scanned only once.
_CONTEXT: Final = multiprocessing.get_context("fork")


class Monitor:
    """The state that all workers share."""

    def __init__(self) -> None:
        self._step_count = _CONTEXT.Value("q", 0)
        self._fault_height = _CONTEXT.Value("q", _NO_FAULT_HEIGHT)

    @property
    def step_count(self) -> int:
        return int(self._step_count.value)

    def iterate_heights(self, heights: range) -> Iterator[int]:
        """Count each height as one step, and skip those above a known fault."""
        for height in heights:
            if height > self._fault_height.value:
                return
            yield height
            with self._step_count.get_lock():
                self._step_count.value += 1

    def record_fault(self, height: int) -> None:
        with self._fault_height.get_lock():
            self._fault_height.value = min(self._fault_height.value, height)


Task = Callable[[Monitor, Findings], None]

_worker_state: list[tuple[Sequence[Task], Monitor]] = []


def run_tasks(tasks: Sequence[Task], job_count: int, on_progress: Callable[[int], None]) -> Findings:
    """Start the tasks in order. `on_progress` gets the number of steps so far."""
    monitor, findings = Monitor(), Findings()
    worker_count = max(min(job_count, len(tasks)), 1)
    with ProcessPoolExecutor(worker_count, _CONTEXT, _worker_state.append, ((tasks, monitor),)) as pool:
        try:
            futures = [pool.submit(_run_task, index) for index in range(len(tasks))]
            for future in futures:
                while not wait([future], PROGRESS_PERIOD_S).done:
                    on_progress(monitor.step_count)
                findings.merge(future.result())
        except BaseException:
            monitor.record_fault(0)
            pool.shutdown(cancel_futures=True)
            raise
    on_progress(monitor.step_count)
    return findings


def _run_task(index: int) -> Findings:
    (tasks, monitor), findings = _worker_state[0], Findings()
    try:
        tasks[index](monitor, findings)
    except FaultError as error:
        findings.faults.append(error.fault)
        if error.fault.height is not None:
            monitor.record_fault(error.fault.height)
    return findings
