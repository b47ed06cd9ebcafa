"""Holds input back until workers have put its signatures into the cache."""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Final, NamedTuple

from gridquorum.protocol.entries import Entry
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.signatures.cache import SignatureCache

# Fewer entries are checked on the node's thread, which takes less time than a job's round trip.
MIN_JOB_ENTRY_COUNT: Final = 8
# The queues share the workers, and one of them waits for at most one job of each other.
MAX_JOB_ENTRY_COUNT: Final = 512


class Input(NamedTuple):
    sender: Hashable
    # Those whose signatures `deliver` will look up.
    entries: Sequence[Entry]
    size_bytes: int
    deliver: Callable[[], None]


class CheckQueue:
    """Senders take turns. The input of one stays in order, because a meter's readings must."""

    def __init__(self, cache: SignatureCache, outbox: Outbox) -> None:
        self._cache = cache
        self._outbox = outbox
        self._waiting: OrderedDict[Hashable, deque[Input]] = OrderedDict()
        self._waiting_bytes: Counter[Hashable] = Counter()
        self._has_job = False

    def try_add(self, item: Input, max_sender_bytes: int) -> bool:
        if self._waiting_bytes[item.sender] + item.size_bytes > max_sender_bytes:
            return False
        self._waiting.setdefault(item.sender, deque()).append(item)
        self._waiting_bytes[item.sender] += item.size_bytes
        return True

    def start_job(self) -> None:
        while self._waiting and not self._has_job:
            items: list[Input] = []
            entries: list[Entry] = []
            while self._waiting and len(entries) < MAX_JOB_ENTRY_COUNT:
                items.append(self._take_next())
                entries += items[-1].entries
            if len(entries) < MIN_JOB_ENTRY_COUNT:
                self._deliver_inputs(items, None)
            else:
                self._has_job = True
                run = partial(self._cache.check_signatures, entries)
                self._outbox.start_job(JobKind.SIGNATURES, run, partial(self._deliver_inputs, items))

    def _take_next(self) -> Input:
        sender, items = self._waiting.popitem(last=False)
        item = items.popleft()
        self._waiting_bytes[sender] -= item.size_bytes
        if items:
            self._waiting[sender] = items
        else:
            del self._waiting_bytes[sender]
        return item

    def _deliver_inputs(self, items: list[Input], _: object) -> None:
        self._has_job = False
        for item in items:
            item.deliver()
