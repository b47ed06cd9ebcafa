"""Holds input back until workers have put its signatures into the cache."""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import partial
from typing import Final, Generic, NamedTuple, TypeVar

from gridquorum.validator.effects import JobKind, Outbox

T = TypeVar("T")

# Fewer entries are checked on the node's thread, which takes less time than a job's round trip.
MIN_JOB_ENTRY_COUNT: Final = 8
# A sender waits for at most one job of each worker.
MAX_JOB_ENTRY_COUNT: Final = 128


class Input(NamedTuple, Generic[T]):
    sender: Hashable
    # Those whose signatures `deliver` will look up.
    entries: T
    entry_count: int
    size_bytes: int
    deliver: Callable[[], None]


@dataclass
class _Job(Generic[T]):
    inputs: list[Input[T]]
    is_finished: bool = False


class CheckQueue(Generic[T]):
    """Senders take turns. The input of one stays in order, because a meter's readings must."""

    def __init__(self, check: Callable[[list[T]], object], worker_count: int, outbox: Outbox) -> None:
        self._check = check
        self._worker_count = worker_count
        self._outbox = outbox
        self._waiting: OrderedDict[Hashable, deque[Input[T]]] = OrderedDict()
        self._waiting_bytes: Counter[Hashable] = Counter()
        # In the order of their start, until they are delivered.
        self._jobs: deque[_Job[T]] = deque()

    def try_add(self, item: Input[T], max_sender_bytes: int) -> bool:
        if self._waiting_bytes[item.sender] + item.size_bytes > max_sender_bytes:
            return False
        self._waiting.setdefault(item.sender, deque()).append(item)
        self._waiting_bytes[item.sender] += item.size_bytes
        return True

    def start_jobs(self) -> None:
        while self._waiting and len(self._jobs) < self._worker_count:
            job, entry_count = _Job[T]([]), 0
            self._jobs.append(job)
            while self._waiting and entry_count < MAX_JOB_ENTRY_COUNT:
                job.inputs.append(self._take_next())
                entry_count += job.inputs[-1].entry_count
            if entry_count < MIN_JOB_ENTRY_COUNT:
                self._finish_job(job, None)
            else:
                run = partial(self._check, [item.entries for item in job.inputs])
                self._outbox.start_job(JobKind.SIGNATURES, run, partial(self._finish_job, job))

    def _take_next(self) -> Input[T]:
        sender, items = self._waiting.popitem(last=False)
        item = items.popleft()
        self._waiting_bytes[sender] -= item.size_bytes
        if items:
            self._waiting[sender] = items
        else:
            del self._waiting_bytes[sender]
        return item

    def _finish_job(self, job: _Job[T], _: object) -> None:
        job.is_finished = True
        while self._jobs and self._jobs[0].is_finished:
            for item in self._jobs.popleft().inputs:
                item.deliver()
