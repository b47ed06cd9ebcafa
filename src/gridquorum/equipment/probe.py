"""Reads each of a config's devices once, for commissioning."""

from collections.abc import Iterator, Mapping
from contextlib import closing
from typing import NamedTuple

from gridquorum.equipment.driver import DeviceError, Driver, Snapshot
from gridquorum.equipment.poller import SnapshotHandler, describe_error
from gridquorum.health.problems import Problem


class ProbeResult(NamedTuple):
    name: str
    description: str
    snapshot: Snapshot | None
    # What the service would report.
    problem: Problem | None

    def format_lines(self) -> Iterator[str]:
        yield f"[{self.name}] at {self.description}"
        if self.snapshot:
            # `repr` escapes line breaks and a terminal's control sequences.
            yield from (f"  {name}: {text!r}" for name, text in self.snapshot.identity.items())
            for name, value in self.snapshot.values.items():
                yield f"  {name}: " + ("not available" if value is None else f"{float(value):z,.16g}")
        if self.problem:
            yield f"  {self.problem.code}: {self.problem.message}"


async def probe_devices(drivers: Mapping[str, Driver], check_snapshot: SnapshotHandler) -> list[ProbeResult]:
    """It writes nothing."""
    results = []
    for name, driver in drivers.items():
        snapshot, problem = None, None
        with closing(driver):
            try:
                snapshot = await driver.read_snapshot()
                check_snapshot(name, snapshot)
            except DeviceError as error:
                problem = describe_error(name, driver, error)
        results.append(ProbeResult(name, driver.description, snapshot, problem))
    return results
