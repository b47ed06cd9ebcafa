"""Resends entries until the ledger has them."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from gridquorum.network import Connection
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import Receipt, Submit
from gridquorum.protocol.encoding import Digest, PublicKey, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS

# Two days of one meter's readings, or 16 readings for each meter of the largest simulation.
MAX_QUEUED_COUNT_PER_KEY: Final = 4096
MAX_QUEUED_COUNT: Final = 65_536
# By attempt. Each timeout also multiplies the number of validators that get the entry. Between solves, an
# honest leader may hold an entry until its next idle block.
RECEIPT_TIMEOUTS_S: Final = tuple(IDLE_BLOCK_INTERVAL_MS / 1000 + wait_s for wait_s in (1, 1, 2, 2, 2))
FANOUT_FACTOR: Final = 4


class QueueFullError(Exception):
    """Too many entries await their receipts. The entry was not queued."""


class SubmitResult(NamedTuple):
    """A verified position of an entry on the ledger."""

    height: int
    entry_index: int
    rejection: Reason | None

    @property
    def is_saved(self) -> bool:
        return self.rejection in (None, Reason.DUPLICATE)


def verify_receipt(receipt: Receipt, header: Header) -> SubmitResult:
    if not receipt.path.proves(receipt.entry_digest, header.entries_root):
        raise VerificationError(f"a receipt is not under the entries of height {header.context.height}")
    index = receipt.path.index
    reasons = (rejection.reason for rejection in header.outcome.rejections if rejection.entry_index == index)
    return SubmitResult(header.context.height, index, next(reasons, None))


@dataclass(slots=True)
class _Submission:
    entry: Entry
    result: asyncio.Future[SubmitResult]
    timeout_count: int = 0
    # Those on which the current attempt was sent.
    connections: list[Connection] = field(default_factory=list)
    timer: asyncio.TimerHandle | None = None


class Outbox:
    """Has one entry per signer in flight, since a later one that overtook it would make it a replay."""

    def __init__(
        self,
        get_connections: Callable[[], list[Connection]],
        on_first_timeout: Callable[[list[Connection]], None],
    ) -> None:
        self.queued_count = 0
        self._get_connections = get_connections
        self._on_first_timeout = on_first_timeout
        self._queues: dict[PublicKey, deque[_Submission]] = {}
        self._in_flight: dict[Digest, _Submission] = {}
        self._loop = asyncio.get_running_loop()

    @property
    def is_retrying(self) -> bool:
        return any(submission.timeout_count for submission in self._in_flight.values())

    def awaits_any(self, receipts: tuple[Receipt, ...]) -> bool:
        return any(receipt.entry_digest in self._in_flight for receipt in receipts)

    def submit(self, entry: Entry) -> asyncio.Future[SubmitResult]:
        key_count = len(self._queues.get(entry.public_key, ()))
        if key_count >= MAX_QUEUED_COUNT_PER_KEY or self.queued_count >= MAX_QUEUED_COUNT:
            raise QueueFullError(f"{self.queued_count} entries await receipts, {key_count} of this key")
        submission = _Submission(entry, self._loop.create_future())
        self._queues.setdefault(entry.public_key, deque()).append(submission)
        self.queued_count += 1
        if key_count == 0:
            self._start(submission)
        return submission.result

    def handle_receipt(self, receipt: Receipt, header: Header) -> None:
        if (submission := self._in_flight.get(receipt.entry_digest)) is None:
            return
        result = verify_receipt(receipt, header)
        del self._in_flight[receipt.entry_digest]
        self.queued_count -= 1
        if submission.timer is not None:
            submission.timer.cancel()
        if not submission.result.cancelled():
            submission.result.set_result(result)
        queue = self._queues[submission.entry.public_key]
        queue.popleft()
        if queue:
            self._start(queue[0])
        else:
            del self._queues[submission.entry.public_key]

    def resend_entries(self) -> None:
        """Call when the set of open connections has changed."""
        connections = self._get_connections()
        for submission in self._in_flight.values():
            self._send(submission, connections)

    def close(self) -> None:
        for queue in self._queues.values():
            for submission in queue:
                submission.result.cancel()
                if submission.timer is not None:
                    submission.timer.cancel()
        self._queues.clear()
        self._in_flight.clear()
        self.queued_count = 0

    def _start(self, submission: _Submission) -> None:
        self._in_flight[submission.entry.digest] = submission
        self._send(submission, self._get_connections())

    def _send(self, submission: _Submission, connections: list[Connection]) -> None:
        used = submission.connections = [item for item in submission.connections if item in connections]
        fanout = FANOUT_FACTOR**submission.timeout_count
        for connection in connections:
            if len(used) < fanout and connection not in used:
                connection.send(encode(Submit(submission.entry.data)))
                used.append(connection)
        if used and submission.timer is None:
            timeout_s = RECEIPT_TIMEOUTS_S[submission.timeout_count]
            submission.timer = self._loop.call_later(timeout_s, self._handle_timeout, submission)

    def _handle_timeout(self, submission: _Submission) -> None:
        if submission.timeout_count == 0:
            self._on_first_timeout(submission.connections)
        submission.timeout_count = min(submission.timeout_count + 1, len(RECEIPT_TIMEOUTS_S) - 1)
        submission.timer, submission.connections = None, []
        self._send(submission, self._get_connections())
