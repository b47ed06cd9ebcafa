"""Register maps as data: which Modbus registers hold a value, and how they encode it."""

import math
import struct
from collections.abc import Awaitable, Callable, Iterable, Mapping
from decimal import Decimal
from typing import Annotated, Final, Literal

from msgspec import Meta

from gridquorum.local_io.config import Table

ADDRESS_COUNT: Final = 1 << 16
# The limit of the Modbus functions 3 and 4.
MAX_REQUEST_REGISTER_COUNT: Final = 125
# SunSpec's range. Its "not implemented" code, -32,768, is outside it.
MAX_SCALE_EXPONENT: Final = 10
MAX_CODE_COUNT: Final = 16

Address = Annotated[int, Meta(ge=0, lt=ADDRESS_COUNT)]
DataType = Literal["int16", "uint16", "int32", "uint32", "int64", "uint64", "float32", "float64"]
RegisterTable = Literal["holding", "input"]
RegisterReader = Callable[[RegisterTable, range], Awaitable[list[int]]]

# By type: its `struct` format, and the bit patterns that always mean "not available".
_ENCODINGS: Final[dict[DataType, tuple[str, tuple[int, ...]]]] = {
    "int16": (">h", (0x8000,)),
    "uint16": (">H", (0xFFFF,)),
    "int32": (">i", (1 << 31, (1 << 31) - 1)),
    "uint32": (">I", ((1 << 32) - 1,)),
    "int64": (">q", (1 << 63, (1 << 63) - 1)),
    "uint64": (">Q", ((1 << 64) - 1,)),
    "float32": (">f", ()),
    "float64": (">d", ()),
}


class Point(Table, frozen=True, kw_only=True):
    """One value: the decoded number, times `scale`, times 10 to the power of its scale-factor register."""

    # As sent in a request, so the first register is 0.
    address: Address
    data_type: DataType
    table: RegisterTable = "holding"
    word_order: Literal["high_first", "low_first"] = "high_first"
    scale: float = 1.0
    scale_factor_address: Address | None = None
    # Further codes, each as the unscaled number or as its bit pattern.
    not_available: Annotated[tuple[int, ...], Meta(max_length=MAX_CODE_COUNT)] = ()

    def __post_init__(self) -> None:
        if not math.isfinite(self.scale) or self.scale == 0:
            raise ValueError(f"`scale` = {self.scale} must be finite and not 0")
        if self.addresses.stop > ADDRESS_COUNT:
            raise ValueError(f"a {self.data_type} at `address` = {self.address} ends after the last register")

    @property
    def addresses(self) -> range:
        return range(self.address, self.address + struct.calcsize(_ENCODINGS[self.data_type][0]) // 2)

    def decode_value(self, words: Mapping[int, int]) -> Decimal | None:
        """`words` has the registers of this point's table by address. None means "not available"."""
        struct_format, codes = _ENCODINGS[self.data_type]
        addresses = self.addresses if self.word_order == "high_first" else reversed(self.addresses)
        data = b"".join(words[address].to_bytes(2) for address in addresses)
        (number,) = struct.unpack(struct_format, data)
        exponent = 0
        if self.scale_factor_address is not None:
            exponent = int.from_bytes(words[self.scale_factor_address].to_bytes(2), signed=True)
        is_code = int.from_bytes(data) in (*codes, *self.not_available) or number in self.not_available
        if is_code or not math.isfinite(number) or abs(exponent) > MAX_SCALE_EXPONENT:
            return None
        return (Decimal(number) * Decimal(repr(self.scale))).scaleb(exponent)


def plan_requests(addresses: Iterable[int]) -> list[range]:
    """Cover exactly `addresses`, since a device may refuse a request that includes an unmapped register."""
    requests: list[range] = []
    for address in sorted(set(addresses)):
        if requests and requests[-1].stop == address and len(requests[-1]) < MAX_REQUEST_REGISTER_COUNT:
            requests[-1] = range(requests[-1].start, address + 1)
        else:
            requests.append(range(address, address + 1))
    return requests


async def read_points(
    read_registers: RegisterReader, points: Mapping[str, Point]
) -> dict[str, Decimal | None]:
    """Read the scale factors before and after the values. A value whose factor has changed is None."""

    async def read_words(table: RegisterTable, addresses: Iterable[int]) -> dict[int, int]:
        words: dict[int, int] = {}
        for request in plan_requests(addresses):
            words.update(zip(request, await read_registers(table, request), strict=True))
        return words

    values: dict[str, Decimal | None] = dict.fromkeys(points)
    for table in dict.fromkeys(point.table for point in points.values()):
        selected = {name: point for name, point in points.items() if point.table == table}
        factor_addresses = [
            point.scale_factor_address
            for point in selected.values()
            if point.scale_factor_address is not None
        ]
        earlier_factors = await read_words(table, factor_addresses)
        words = await read_words(
            table, (address for point in selected.values() for address in point.addresses)
        )
        words |= await read_words(table, factor_addresses)
        for name, point in selected.items():
            address = point.scale_factor_address
            if address is None or earlier_factors[address] == words[address]:
                values[name] = point.decode_value(words)
    return values
