"""Resends entries until the ledger has them.

An entry that a later one of its signer overtakes becomes a replay, and a faulty relay can arrange that. So a
signer has one *flight* of entries under way, and the next starts when all of them have their receipts. Only
readings of one interval and with nearby numbers share a flight, since the ledger saves those in any order.

The ledger remembers more verdicts than a flight has entries, so a resent one gets its first verdict.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import islice
from typing import Final, NamedTuple

from gridquorum.client.links import get_round_trip_s
from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network import Connection
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import Receipt, Submit
from gridquorum.protocol.encoding import MAX_COUNTER, Digest, PublicKey, encode
from gridquorum.protocol.entries import Entry, compute_deferral_ms
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS, INTERVAL_MS

# Two days of one meter's readings, or 16 readings for each meter of the largest simulation.
MAX_QUEUED_COUNT_PER_KEY: Final = 4096
MAX_QUEUED_COUNT: Final = 65_536
# By attempt. Each timeout also multiplies the number of validators that get the entry. Between solves, an
# honest leader may hold an entry until its next idle block.
RECEIPT_TIMEOUTS_S: Final = tuple(IDLE_BLOCK_INTERVAL_MS / 1000 + wait_s for wait_s in (1, 1, 2, 2, 2))
FANOUT_FACTOR: Final = 4
# Below a relay's burst and rate for one key. A relay that refuses a reading refuses the rest of its flight.
MAX_FLIGHT_SIZE: Final = 48
FLIGHT_ENTRIES_PER_SECOND: Final = 24
# After an outage, an honest relay needs up to three blocks for a flight. One that needs more is replaced.
MAX_TIMER_RESTART_COUNT: Final = 2
# Leaves a signer that continues from there enough numbers for its lifetime.
MAX_NEXT_SEQUENCE: Final = MAX_COUNTER - (1 << 40)


class QueueFullError(Exception):
    """Too many entries await their receipts. The entry was not queued."""


class SubmitResult(NamedTuple):
    """A verified position of an entry on the ledger."""

    height: int
    entry_index: int
    rejection: Reason | None
    # If the entry's sequence number was used up: a fresh one, with which its payload may be signed again.
    next_sequence: int | None = None
    # If the entry is a copy, and not of a bid or a reading: the height of its first verdict. If it is an
    # implausible reading: the height of its meter's last accepted one.
    first_height: int | None = None
    # The ledger calls a bid's copy a DUPLICATE whether or not it has accepted the first one.
    is_bid_copy: bool = False
    # If a reading was a REPLAY by its time: the ledger rejects each one of its meter before this time.
    min_time_ms: int | None = None

    @property
    def is_saved(self) -> bool:
        return self.rejection in (None, Reason.DUPLICATE) and not self.is_bid_copy


def verify_receipt(receipt: Receipt, header: Header, entry: Entry) -> SubmitResult:
    if not receipt.path.proves(receipt.entry_digest, header.entries_root):
        raise VerificationError(f"a receipt is not under the entries of height {header.context.height}")
    height, index = header.context.height, receipt.path.index
    rejection = header.outcome.rejections_by_index.get(index)
    if rejection is None:
        return SubmitResult(height, index, None)
    next_sequence = rejection.next_sequence if (rejection.next_sequence or 0) <= MAX_NEXT_SEQUENCE else None
    is_bid_copy = rejection.reason == Reason.DUPLICATE and isinstance(entry.payload, Bid)
    return SubmitResult(
        height,
        index,
        rejection.reason,
        next_sequence,
        rejection.first_height,
        is_bid_copy,
        rejection.min_time_ms,
    )


def _lacks_details(result: SubmitResult, header: Header, entry: Entry) -> bool:
    """Whether the block has packed the rejection, and so omitted a `next_sequence` or a `first_height`."""
    if isinstance(entry.payload, Bid) or result.rejection not in (Reason.REPLAY, Reason.DUPLICATE):
        return False
    if isinstance(entry.payload, Reading) and result.rejection == Reason.DUPLICATE:
        return False
    return all(item.entry_index != result.entry_index for item in header.outcome.listed_rejections)


@dataclass(slots=True, eq=False)
class _Submission:
    entry: Entry
    result: asyncio.Future[SubmitResult]


@dataclass(slots=True)
class _Stream:
    """One signer's entries without a receipt. The first `flight_size` of them are in flight."""

    queue: deque[_Submission] = field(default_factory=deque)
    flight_size: int = 0
    # Of the latest entry with a receipt, if that is a reading.
    previous_reading: Reading | None = None
    timer_restart_count: int = 0
    timeout_count: int = 0
    # Those on which the current attempt was sent.
    connections: list[Connection] = field(default_factory=list)
    # Those of them on which it was sent again with a ResendRequest.
    requested_connections: list[Connection] = field(default_factory=list)
    timer: asyncio.TimerHandle | None = None

    def count_interval_readings(self, max_count: int) -> int:
        """Count the leading readings that no interval's boundary separates from `previous_reading`."""
        previous, first = self.previous_reading, self.queue[0].entry.payload
        if previous is None or not isinstance(first, Reading):
            return 0
        end_sequence = first.sequence + MAX_FLIGHT_SIZE
        count, end_ms = 0, (previous.time_ms // INTERVAL_MS + 1) * INTERVAL_MS
        for submission in islice(self.queue, max_count):
            reading = submission.entry.payload
            if (
                not isinstance(reading, Reading)
                or reading.sequence <= previous.sequence
                or reading.sequence >= end_sequence
                or reading.time_ms > end_ms
            ):
                break
            count, previous = count + 1, reading
        return count

    def cancel_timer(self) -> None:
        if self.timer is not None:
            self.timer.cancel()
            self.timer = None


class Outbox:
    def __init__(
        self,
        get_connections: Callable[[], list[Connection]],
        on_first_timeout: Callable[[list[Connection]], None],
        get_site_count: Callable[[], int],
    ) -> None:
        self.queued_count = 0
        self._get_connections = get_connections
        self._on_first_timeout = on_first_timeout
        self._get_site_count = get_site_count
        self._streams: dict[PublicKey, _Stream] = {}
        self._flight_budgets = defaultdict[PublicKey, TokenBucket](
            lambda: TokenBucket(FLIGHT_ENTRIES_PER_SECOND, MAX_FLIGHT_SIZE)
        )
        # The entries that have been in a flight.
        self._awaited: dict[Digest, _Submission] = {}
        self._loop = asyncio.get_running_loop()

    @property
    def is_retrying(self) -> bool:
        return any(stream.timeout_count for stream in self._streams.values())

    def awaits_any(self, receipts: tuple[Receipt, ...]) -> bool:
        return any(receipt.entry_digest in self._awaited for receipt in receipts)

    def submit(self, entry: Entry) -> asyncio.Future[SubmitResult]:
        stream = self._streams.get(entry.public_key) or _Stream()
        if len(stream.queue) >= MAX_QUEUED_COUNT_PER_KEY or self.queued_count >= MAX_QUEUED_COUNT:
            raise QueueFullError(
                f"{self.queued_count} entries await receipts, {len(stream.queue)} of this key"
            )
        self._streams[entry.public_key] = stream
        stream.queue.append(submission := _Submission(entry, self._loop.create_future()))
        self.queued_count += 1
        if stream.flight_size == 0:
            self._start_flight(entry.public_key, stream)
        return submission.result

    def handle_receipts(self, receipts: Iterable[Receipt], header: Header) -> None:
        """Raises VerificationError, and then takes none of the `receipts`."""
        results = {
            receipt.entry_digest: verify_receipt(receipt, header, self._awaited[receipt.entry_digest].entry)
            for receipt in receipts
            if receipt.entry_digest in self._awaited
        }
        keys: dict[PublicKey, None] = {}
        for digest, result in results.items():
            # The entry is resent at its timeout, and gets the same verdict.
            if _lacks_details(result, header, self._awaited[digest].entry):
                continue
            self._remove_submission(submission := self._awaited.pop(digest))
            keys[submission.entry.public_key] = None
            if not submission.result.cancelled():
                submission.result.set_result(result)
        for key in keys:
            stream = self._streams[key]
            if stream.flight_size == 0 or stream.timer_restart_count < MAX_TIMER_RESTART_COUNT:
                stream.timer_restart_count += 1
                stream.cancel_timer()
            if not stream.queue:
                del self._streams[key]
            elif stream.flight_size == 0:
                self._start_flight(key, stream)
            else:
                self._send_flight(stream, self._get_connections())

    def handle_discard(
        self, digest: Digest, connection: Connection, sign_request: Callable[[], Entry]
    ) -> None:
        """Send a discarded entry again, after a ResendRequest.

        A faulty relay can invent discards, so each relay gets one request per timeout at most.
        """
        if (submission := self._awaited.get(digest)) is None:
            return
        stream = self._streams[submission.entry.public_key]
        if stream.timeout_count and connection not in stream.requested_connections:
            stream.requested_connections.append(connection)
            connection.send(encode(Submit(sign_request().data, needs_receipt=False)))
            connection.send(encode(Submit(submission.entry.data)))

    def resend_entries(self) -> None:
        """Call when the set of open connections has changed."""
        connections = self._get_connections()
        for stream in self._streams.values():
            self._send_flight(stream, connections)

    def close(self) -> None:
        for stream in self._streams.values():
            stream.cancel_timer()
            for submission in stream.queue:
                submission.result.cancel()
        self._streams.clear()
        self._awaited.clear()
        self.queued_count = 0

    def _remove_submission(self, submission: _Submission) -> None:
        stream, payload = self._streams[submission.entry.public_key], submission.entry.payload
        index = stream.queue.index(submission)
        del stream.queue[index]
        stream.flight_size -= index < stream.flight_size
        stream.previous_reading = payload if isinstance(payload, Reading) else None
        self.queued_count -= 1

    def _start_flight(self, key: PublicKey, stream: _Stream) -> None:
        budget = self._flight_budgets[key]
        reading_count = stream.count_interval_readings(int(budget.get_level(self._loop.time())))
        budget.charge(reading_count)
        stream.timer_restart_count = 0
        stream.flight_size, stream.timeout_count, stream.connections = max(reading_count, 1), 0, []
        for submission in islice(stream.queue, stream.flight_size):
            self._awaited[submission.entry.digest] = submission
        self._send_flight(stream, self._get_connections())

    def _send_flight(self, stream: _Stream, connections: list[Connection]) -> None:
        used = stream.connections = [item for item in stream.connections if item in connections]
        fanout = FANOUT_FACTOR**stream.timeout_count
        for connection in connections:
            if len(used) < fanout and connection not in used:
                for submission in islice(stream.queue, stream.flight_size):
                    connection.send(encode(Submit(submission.entry.data)))
                used.append(connection)
        if used and stream.timer is None:
            # Each copy costs a relay a check, so a backlog gets half the deferral to drain.
            deferral_s = (
                compute_deferral_ms(self._get_site_count()) / 1000 * (0.5 if stream.timeout_count else 1.5)
            )
            timeout_s = RECEIPT_TIMEOUTS_S[stream.timeout_count] + deferral_s + get_round_trip_s(connections)
            stream.timer = self._loop.call_later(timeout_s, self._handle_timeout, stream)

    def _handle_timeout(self, stream: _Stream) -> None:
        # Only the oldest entry goes to more relays, so an outage has one entry per signer resent.
        stream.flight_size = 1
        if stream.timeout_count == 0:
            self._on_first_timeout(stream.connections)
        stream.timeout_count = min(stream.timeout_count + 1, len(RECEIPT_TIMEOUTS_S) - 1)
        stream.timer, stream.connections, stream.requested_connections = None, [], []
        self._send_flight(stream, self._get_connections())
