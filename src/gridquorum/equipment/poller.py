"""The polling engine: reads any driver periodically, writes its set-point, retries, and names the problem."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing
from typing import Final

from gridquorum.equipment.config import WRITES_PER_TIMEOUT
from gridquorum.equipment.driver import DeviceError, Driver, Snapshot, UnreachableError
from gridquorum.health.problems import Problem, ProblemCode

# After a failed read. A late RTU response arrives meanwhile, and is discarded.
RETRY_DELAY_S: Final = 1.0

# Takes a device's name. It raises DeviceError if the snapshot is unusable, and no set-point is then written.
SnapshotHandler = Callable[[str, Snapshot], None]
# Takes a device's name, and returns its set-point in W. None leaves the device to its own control.
SetPointSource = Callable[[str], float | None]
# Takes a device's name, and the set-point in W that it has accepted.
WriteHandler = Callable[[str, float], None]


class Poller:
    def __init__(
        self,
        drivers: Mapping[str, Driver],
        handle_snapshot: SnapshotHandler,
        get_set_point_w: SetPointSource = lambda _: None,
        handle_write: WriteHandler = lambda *_: None,
    ) -> None:
        self._drivers, self._handle_snapshot = drivers, handle_snapshot
        self._get_set_point_w, self._handle_write = get_set_point_w, handle_write
        # By device name, if its latest poll has failed.
        self.problems: dict[str, Problem] = {}
        # By device name: the latest set-point since a failure, and the time at which it is written again.
        self._writes: dict[str, tuple[float, float]] = {}
        # By device name: the timer that reports the end of its latest set-point, if a poll is still waiting.
        self._revert_timers: dict[str, asyncio.TimerHandle] = {}

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for name, driver in self._drivers.items():
                tasks.create_task(self._poll_device(name, driver))

    def get_written_w(self, name: str) -> float | None:
        """Return the set-point that the device has, unless a poll has failed since its write."""
        return self._writes[name][0] if name in self._writes else None

    def list_problems(self) -> list[Problem]:
        return merge_problems(problem for _, problem in sorted(self.problems.items()))

    async def _poll_device(self, name: str, driver: Driver) -> None:
        loop = asyncio.get_running_loop()
        with closing(driver):
            while True:
                due_s, snapshot = loop.time() + driver.period_s, None
                try:
                    snapshot = await driver.read_snapshot()
                    self._handle_snapshot(name, snapshot)
                    await self._write_set_point(name, driver, due_s)
                    self.problems.pop(name, None)
                except DeviceError as error:
                    self.problems[name] = describe_error(name, driver, error)
                    # The device may have restarted without its set-point.
                    self._writes.pop(name, None)
                    self._cancel_revert_timer(name)
                    if snapshot is None or isinstance(error, UnreachableError):
                        due_s = max(due_s, loop.time() + RETRY_DELAY_S)
                # pymodbus uses `wait_for`, which in Python 3.11 drops a cancellation that meets a response.
                if (task := asyncio.current_task()) and task.cancelling():
                    raise asyncio.CancelledError
                await asyncio.sleep(max(due_s - loop.time(), 0))

    async def _write_set_point(self, name: str, driver: Driver, next_poll_s: float) -> None:
        if driver.revert_timeout_s is None or (power_w := self._get_set_point_w(name)) is None:
            self._cancel_revert_timer(name)
            return
        written_w, refresh_s = self._writes.get(name, (None, 0.0))
        if power_w != written_w or next_poll_s > refresh_s:
            refresh_s = asyncio.get_running_loop().time() + driver.revert_timeout_s / WRITES_PER_TIMEOUT
            await driver.write_set_point(power_w)
            self._writes[name] = power_w, refresh_s
            self._handle_write(name, power_w)
            self._cancel_revert_timer(name)
            self._revert_timers[name] = asyncio.get_running_loop().call_later(
                driver.revert_timeout_s, self._report_missed_refresh, name, driver
            )

    def _cancel_revert_timer(self, name: str) -> None:
        if timer := self._revert_timers.pop(name, None):
            timer.cancel()

    def _report_missed_refresh(self, name: str, driver: Driver) -> None:
        cause = f"its link is too slow to renew its set-point within {driver.revert_timeout_s} s"
        self.problems[name] = describe_error(name, driver, UnreachableError(cause))


def describe_error(name: str, driver: Driver, error: DeviceError) -> Problem:
    code = ProblemCode.DEVICE_UNREACHABLE if isinstance(error, UnreachableError) else ProblemCode.DEVICE_DATA
    return Problem(code, f"[{name}] at {driver.description}: {error}")


def merge_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return one problem for each code, as a status has room for."""
    causes: dict[ProblemCode, list[str]] = {}
    for problem in problems:
        causes.setdefault(problem.code, []).append(problem.cause)
    return [Problem(code, "; ".join(texts)) for code, texts in causes.items()]
