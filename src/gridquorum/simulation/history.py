"""The history of a run: what its clients sent and got back, for a checker that trusts no validator.

The file is a sequence of records, each a 4-byte big-endian length and a MessagePack array that begins with
the record's name. Times are Unix milliseconds on the launcher's real clock.
"""

from collections.abc import Callable
from struct import Struct
from typing import Final

import msgspec

from gridquorum.client import SubmitResult
from gridquorum.network.clock import SystemClock
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Genesis

HISTORY_FILE_NAME: Final = "history.bin"

_LENGTH: Final = Struct(">I")


class Observation(msgspec.Struct, frozen=True, array_like=True, tag=True):
    time_ms: float


class Start(Observation, frozen=True):
    genesis: Genesis


class FaultStart(Observation, frozen=True):
    """An event of the scenario. `mode` is the event's type if it has none."""

    event: int
    mode: str
    validators: list[int]
    sites: tuple[int, ...]
    is_deferred: bool
    # The block on which the sites start the event themselves, perhaps before `time_ms`; 0 if they do not.
    trigger_height: int


class FaultEnd(Observation, frozen=True):
    event: int


class BidSigned(Observation, frozen=True):
    """With the header whose prices the bid answers. From round 2 on, that may be only notarized."""

    entry_digest: bytes
    site: int
    solve: int
    round: int
    height: int
    header_digest: bytes
    parent_digest: bytes


class EntrySent(Observation, frozen=True):
    """A reading or a declaration, which is resent until it has a receipt."""

    entry_digest: bytes


class ReceiptAccepted(Observation, frozen=True):
    entry_digest: bytes
    height: int
    entry_index: int
    rejection: int | None


class HeaderAccepted(Observation, frozen=True):
    height: int
    header_digest: bytes


class RowAccepted(Observation, frozen=True):
    site: int
    height: int
    header_digest: bytes
    row: bytes


class ReadEnded(Observation, frozen=True):
    sent_ms: float
    validator: int
    query: int
    height: int | None
    # As received; None if nothing arrived.
    reply: bytes | None
    # The SHA-256 of the encoded value that the client returned; None if it returned none.
    accepted_digest: bytes | None
    # Whether this is part of reading the whole ledger after the run.
    is_final: bool


class BillRead(Observation, frozen=True):
    """After the run, with the site's owner key."""

    validator: int
    site: int
    height: int
    # As received: the summary and the site's bill.
    leaves: tuple[bytes, ...]


class FinalBillRead(BillRead, frozen=True):
    """From every running validator. The leaves are the day's and the site's final bill."""


class History:
    """Records nothing until `start`."""

    def __init__(self) -> None:
        self._clock = SystemClock()
        self._offset_ms = 0.0
        self._write: Callable[[bytes], object] | None = None

    @property
    def is_recording(self) -> bool:
        return self._write is not None

    def start(self, offset_ms: float, write: Callable[[bytes], object]) -> None:
        """`offset_ms` is the history's time minus this machine's monotonic time."""
        self._offset_ms, self._write = offset_ms, write

    def stop(self) -> None:
        self._write = None

    def get_time_ms(self) -> float:
        return self._clock.get_monotonic_ms() + self._offset_ms

    def add(self, observation: Observation) -> None:
        if self._write:
            data = encode(observation)
            self._write(_LENGTH.pack(len(data)) + data)

    def add_entry(self, entry: Entry) -> None:
        self.add(EntrySent(self.get_time_ms(), entry.digest))

    def add_receipt(self, entry: Entry, result: SubmitResult) -> None:
        self.add(ReceiptAccepted(self.get_time_ms(), entry.digest, *result[:3]))
