"""Measures a trial from the logs of its agents. The figures are only as exact as the machines' clocks."""

import contextlib
import datetime
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.errors import InputError
from gridquorum.simulation.event_schedule import EventSchedule
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario import Scenario


class _LogRecord(msgspec.Struct, frozen=True):
    time: datetime.datetime
    solve: int
    # Set when the agent first sees the solve open.
    trigger: str | None = None
    block_time_ms: int | None = None
    # Set when its set-points follow the solve's schedule.
    is_held: bool | None = None


class SolveTiming(msgspec.Struct, frozen=True):
    solve: int
    trigger: str
    # Of the block that opened it.
    start_ms: int
    # The sites that have set-points from it, and those of them that it holds at an earlier vector.
    site_count: int
    held_site_count: int
    # Until the last of those sites had its set-points; None without any.
    duration_seconds: float | None


class StepTiming(msgspec.Struct, frozen=True):
    """The start or the end of a load step."""

    time_ms: int
    delta_kw: float
    # The first published solve that opened after the step, and the time until all its sites' set-points.
    solve: int | None
    duration_seconds: float | None


class TrialReport(msgspec.Struct, frozen=True):
    site_count: int
    log_count: int
    solves: list[SolveTiming]
    load_steps: list[StepTiming]


def measure_trial(scenario: Scenario, log_directories: Iterable[Path]) -> TrialReport:
    paths = {path.resolve() for directory in log_directories for path in directory.rglob("site-*.log")}
    if not paths:
        raise InputError("found no site-*.log; pass the --log-directory of each share, or their parent")
    openings: dict[int, tuple[int, str]] = {}
    # By solve and log, the first time of its set-points, and whether the site was held.
    adoptions: defaultdict[int, dict[str, tuple[int, bool]]] = defaultdict(dict)
    last_time_ms = 0
    for path in paths:
        for record in _read_records(path):
            last_time_ms = max(last_time_ms, time_ms := convert_to_ms(record.time))
            if record.block_time_ms is not None and record.trigger is not None:
                opening = record.block_time_ms, record.trigger
                openings[record.solve] = min(opening, openings.get(record.solve, opening))
            elif record.is_held is not None:
                adoptions[record.solve].setdefault(path.name, (time_ms, record.is_held))
    solves = []
    for solve, (start_ms, trigger) in sorted(openings.items()):
        times_ms = [time_ms for time_ms, _ in adoptions[solve].values()]
        held_count = sum(is_held for _, is_held in adoptions[solve].values())
        duration_s = (max(times_ms) - start_ms) / 1000 if times_ms else None
        solves.append(SolveTiming(solve, trigger, start_ms, len(times_ms), held_count, duration_s))
    steps = [_time_step(*step, solves) for step in _list_steps(scenario, last_time_ms)]
    return TrialReport(len(scenario.sites), len(paths), solves, steps)


def _read_records(path: Path) -> Iterator[_LogRecord]:
    with path.open("rb") as log:
        for line in log:
            with contextlib.suppress(msgspec.DecodeError):  # Most lines concern no solve.
                yield msgspec.json.decode(line, type=_LogRecord)


def _list_steps(scenario: Scenario, end_ms: int) -> Iterator[tuple[int, float]]:
    events = EventSchedule(scenario)
    while (time_ms := events.get_next_time_ms()) is not None and time_ms <= end_ms:
        for event, is_start in events.pop_changes(time_ms):
            if isinstance(event, LoadStep):
                yield time_ms, len(event.sites) * (event.delta_kw if is_start else -event.delta_kw)


def _time_step(time_ms: int, delta_kw: float, solves: list[SolveTiming]) -> StepTiming:
    for solve in solves:
        if solve.start_ms > time_ms and solve.duration_seconds is not None:
            duration_s = round((solve.start_ms - time_ms) / 1000 + solve.duration_seconds, 3)
            return StepTiming(time_ms, delta_kw, solve.solve, duration_s)
    return StepTiming(time_ms, delta_kw, None, None)
