"""What the poller needs of each protocol."""

from decimal import Decimal
from typing import NamedTuple, Protocol


class DeviceError(Exception):
    """A device answers, but not with usable values. The message is printable."""


class UnreachableError(DeviceError):
    """A device does not answer."""


class Snapshot(NamedTuple):
    # By point name, in the unit that ends the name. None if the device reports "not available".
    values: dict[str, Decimal | None]
    # Text that the device has sent about itself, which may contain control characters.
    identity: dict[str, str]


class Driver(Protocol):
    # The address, for messages.
    description: str
    # From the start of one read to that of the next; 0 if the device sends unasked.
    period_s: float

    async def read_snapshot(self) -> Snapshot:
        """Connect if necessary. Raise DeviceError after a bounded time; the next call then starts afresh."""

    def close(self) -> None: ...
