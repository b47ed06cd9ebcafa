"""The polling engine: reads any driver periodically, retries after a failure, and names the problem."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import closing
from typing import Final

from gridquorum.equipment.driver import DeviceError, Driver, Snapshot, UnreachableError
from gridquorum.health.problems import Problem, ProblemCode

# After a failed read. A late RTU response arrives meanwhile, and is discarded.
RETRY_DELAY_S: Final = 1.0

# Takes a device's name. It raises DeviceError if the snapshot is unusable.
SnapshotHandler = Callable[[str, Snapshot], None]


class Poller:
    def __init__(self, drivers: Mapping[str, Driver], handle_snapshot: SnapshotHandler) -> None:
        self._drivers, self._handle_snapshot = drivers, handle_snapshot
        # By device name, if its latest poll has failed.
        self._problems: dict[str, Problem] = {}

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for name, driver in self._drivers.items():
                tasks.create_task(self._poll_device(name, driver))

    def list_problems(self) -> list[Problem]:
        """Return one problem for each code, as a status has room for."""
        causes: dict[ProblemCode, list[str]] = {}
        for _, problem in sorted(self._problems.items()):
            causes.setdefault(problem.code, []).append(problem.cause)
        return [Problem(code, "; ".join(texts)) for code, texts in causes.items()]

    async def _poll_device(self, name: str, driver: Driver) -> None:
        loop = asyncio.get_running_loop()
        with closing(driver):
            while True:
                due_s, snapshot = loop.time() + driver.period_s, None
                try:
                    snapshot = await driver.read_snapshot()
                    self._handle_snapshot(name, snapshot)
                    self._problems.pop(name, None)
                except DeviceError as error:
                    self._problems[name] = describe_error(name, driver, error)
                if snapshot is None:
                    due_s = max(due_s, loop.time() + RETRY_DELAY_S)
                await asyncio.sleep(max(due_s - loop.time(), 0))


def describe_error(name: str, driver: Driver, error: DeviceError) -> Problem:
    code = ProblemCode.DEVICE_UNREACHABLE if isinstance(error, UnreachableError) else ProblemCode.DEVICE_DATA
    return Problem(code, f"[{name}] at {driver.description}: {error}")
