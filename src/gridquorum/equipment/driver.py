"""What the poller needs of each protocol."""

from collections.abc import Mapping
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
    # By point name, if it is an unsigned integer: the value at which it overflows.
    moduli: Mapping[str, Decimal] = {}

    def multiply_values(self, factor: float) -> "Snapshot":
        exact_factor = Decimal(repr(factor).removesuffix(".0"))
        return Snapshot(
            {name: value and value * exact_factor for name, value in self.values.items()},
            self.identity,
            {name: modulus * exact_factor for name, modulus in self.moduli.items()},
        )


class Driver(Protocol):
    # The address, for messages.
    description: str
    # From the start of one read to that of the next; 0 if the device sends unasked.
    period_s: float
    # After which the device ends a set-point that is not written again. None if it takes no set-points.
    revert_timeout_s: int | None

    async def read_snapshot(self) -> Snapshot:
        """Connect if necessary. Raise DeviceError after a bounded time; the next call then starts afresh."""

    async def write_set_point(self, power_w: float) -> None:
        """Call directly after `read_snapshot`. It fails like that."""

    def close(self) -> None: ...
