"""A process's trace: its events, each with the time that its event loop has spent so far on each activity."""

import os
import struct
import time
from collections import Counter
from enum import IntEnum, auto

import numpy as np


class Event(IntEnum):
    ROUND_OPENED = auto()
    BATCH_SENT = auto()
    BIDS_COLLECTED = auto()
    EXECUTED = auto()
    VOTE_SENT = auto()
    REQUEST_RECEIVED = auto()
    BID_SENT = auto()
    ROW_HELD = auto()


class Activity(IntEnum):
    """Together they add up to the wall time."""

    COMPUTING = 0
    SENDING = 1
    DISK = 2
    OWN_THREADS = 3
    NO_CORE = 4
    WAITING = 5


RECORD = np.dtype(
    [("event", "<i4"), ("solve", "<i4"), ("round", "<i4"), ("time_ms", "<f8"), ("totals_ms", "<f8", 6)]
)
_RECORD_FORMAT = struct.Struct("<iiid6d")


class Tracer:
    """Use it on the event loop's thread only."""

    def __init__(self, path, clock):
        # Unbuffered, since a simulation ends its processes with SIGKILL.
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._scheduler_file = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._clock = clock
        self._totals_ms = [0.0] * len(Activity)
        self._pending_counts = Counter()
        self._counters_ms = self._read_counters_ms()

    def add_event(self, event, solve, round_number):
        self._update_totals()
        # The launcher keeps the district's time equal on all machines, to within half a round trip.
        time_ms = self._clock.get_monotonic_ms() + self._clock.offset_ms
        os.write(self._file, _RECORD_FORMAT.pack(event, solve, round_number, time_ms, *self._totals_ms))

    def add_sending(self, cpu_ms):
        self._totals_ms[Activity.SENDING] += cpu_ms
        self._totals_ms[Activity.COMPUTING] -= cpu_ms

    def change_pending(self, activity, count):
        """While a job or a disk operation is pending, the loop's idle time is charged to its `activity`."""
        self._update_totals()
        self._pending_counts[activity] += count

    def _update_totals(self):
        previous_ms, self._counters_ms = self._counters_ms, self._read_counters_ms()
        wall_ms, cpu_ms, queued_ms = (
            new - old for new, old in zip(self._counters_ms, previous_ms, strict=True)
        )
        causes = (cause for cause in (Activity.OWN_THREADS, Activity.DISK) if self._pending_counts[cause])
        self._totals_ms[Activity.COMPUTING] += cpu_ms
        self._totals_ms[Activity.NO_CORE] += queued_ms
        self._totals_ms[next(causes, Activity.WAITING)] += wall_ms - cpu_ms - queued_ms

    def _read_counters_ms(self):
        queued_ns = int(os.pread(self._scheduler_file, 128, 0).split()[1])
        return 1000 * time.monotonic(), 1000 * time.thread_time(), queued_ns / 1e6
