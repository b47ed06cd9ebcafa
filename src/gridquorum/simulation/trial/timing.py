"""Measures a trial from the logs of its agents. The figures are only as exact as the machines' clocks."""

import contextlib
import datetime
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

import msgspec
import numpy as np

from gridquorum.config.times import convert_to_ms
from gridquorum.market.balancing.corrections import READING_TIMEOUT_MS
from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.protocol.errors import InputError
from gridquorum.simulation.event_schedule import EventSchedule
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario import Scenario


class _LogRecord(msgspec.Struct, frozen=True):
    time: datetime.datetime
    solve: int
    # Set when the agent first sees the solve open, and when that has taken in drift.
    trigger: str | None = None
    block_time_ms: int | None = None
    target_time_ms: int = 0
    # Set when its set-points follow the solve's schedule.
    is_held: bool | None = None
    round: int = 0


class SolveTiming(msgspec.Struct, frozen=True):
    solve: int
    trigger: str
    # Of the block that opened it.
    start_ms: int
    # The sites that have set-points from it, and those of them that it holds at an earlier vector.
    site_count: int
    held_site_count: int
    round_count: int
    # Until the last of those sites had its set-points; None without any.
    duration_seconds: float | None


class StepTiming(msgspec.Struct, frozen=True):
    """The start or the end of a load step."""

    time_ms: int
    delta_kw: float
    # The first published solve that opened or took in drift after the meters had measured the new power, and
    # the time from the step until all its sites' set-points.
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
    # By solve and log, the first record of its set-points.
    adoptions: defaultdict[int, dict[str, _LogRecord]] = defaultdict(dict)
    target_times_ms: defaultdict[int, int] = defaultdict(int)
    last_time_ms = 0
    for path in paths:
        for record in _read_records(path):
            last_time_ms = max(last_time_ms, convert_to_ms(record.time))
            if record.block_time_ms is not None and record.trigger is not None:
                opening = record.block_time_ms, record.trigger
                openings[record.solve] = min(opening, openings.get(record.solve, opening))
                target_times_ms[record.solve] = max(target_times_ms[record.solve], record.target_time_ms)
            elif record.is_held is not None:
                adoptions[record.solve].setdefault(path.name, record)
    solves = []
    for solve, (start_ms, trigger) in sorted(openings.items()):
        records = adoptions[solve].values()
        held_count = sum(bool(record.is_held) for record in records)
        round_count = max((record.round for record in records), default=0)
        end_ms = max((convert_to_ms(record.time) for record in records), default=None)
        duration_s = None if end_ms is None else (end_ms - start_ms) / 1000
        solves.append(
            SolveTiming(solve, trigger, start_ms, len(records), held_count, round_count, duration_s)
        )
    steps = [_time_step(*step, solves, target_times_ms) for step in _list_steps(scenario, last_time_ms)]
    return TrialReport(len(scenario.sites), len(paths), solves, steps)


def describe_durations(durations_s: Sequence[float]) -> str:
    p50_s, p99_s, max_s = np.percentile(durations_s, (50, 99, 100), method="inverted_cdf")
    return f"{len(durations_s)}, p50 {p50_s:.3f} s, p99 {p99_s:.3f} s, maximum {max_s:.3f} s"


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


def _time_step(
    time_ms: int, delta_kw: float, solves: list[SolveTiming], target_times_ms: dict[int, int]
) -> StepTiming:
    """An earlier solve may know only a part of the step, unless it is a correction that needs no other."""
    for solve, following in zip_longest(solves, solves[1:]):
        is_last = following is None or following.start_ms > solve.start_ms + READING_TIMEOUT_MS
        delay_ms = 0 if solve.trigger == "correction" and is_last else POWER_SPAN_MS
        target_time_ms = max(solve.start_ms, target_times_ms[solve.solve])
        if target_time_ms > time_ms + delay_ms and solve.duration_seconds is not None:
            duration_s = round((solve.start_ms - time_ms) / 1000 + solve.duration_seconds, 3)
            return StepTiming(time_ms, delta_kw, solve.solve, duration_s)
    return StepTiming(time_ms, delta_kw, None, None)
