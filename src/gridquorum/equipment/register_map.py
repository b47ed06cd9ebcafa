"""Register maps as data: which Modbus registers hold a value, and how they encode it."""

import math
import struct
from collections.abc import Awaitable, Callable, Iterable, Mapping
from decimal import Decimal
from typing import Annotated, Final, Literal, Self

from msgspec import Meta
from msgspec.structs import replace

from gridquorum.equipment.driver import Snapshot
from gridquorum.local_io.config import Table

ADDRESS_COUNT: Final = 1 << 16
# The limit of the Modbus functions 3 and 4.
MAX_REQUEST_REGISTER_COUNT: Final = 125
# SunSpec's range. Its "not implemented" code, -32,768, is outside it.
MAX_SCALE_EXPONENT: Final = 10
MAX_CODE_COUNT: Final = 16
_MAX_FLOAT32: Final = 3.4e38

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
        data = b"".join(words[address].to_bytes(2) for address in self._ordered_addresses)
        (number,) = struct.unpack(struct_format, data)
        exponent = self.decode_exponent(words)
        is_code = int.from_bytes(data) in (*codes, *self.not_available) or number in self.not_available
        if is_code or not math.isfinite(number) or exponent is None:
            return None
        return (Decimal(number) * Decimal(repr(self.scale))).scaleb(exponent)

    def encode_value(self, value: float, words: Mapping[int, int]) -> dict[int, int] | None:
        """Return the registers of the nearest value; None if its scale factor in `words` is not available."""
        if (exponent := self.decode_exponent(words)) is None:
            return None
        struct_format, number = _ENCODINGS[self.data_type][0], value / self.scale / 10.0**exponent
        if self.data_type.startswith("float"):
            number = min(max(number, -_MAX_FLOAT32), _MAX_FLOAT32)
        else:
            is_signed = self.data_type.startswith("int")
            # The extremes mean "not available".
            max_number = (1 << 16 * len(self.addresses) - is_signed) - 2
            number = min(max(round(number), -max_number * is_signed), max_number)
        encoded = struct.unpack(f">{len(self.addresses)}H", struct.pack(struct_format, number))
        return dict(zip(self._ordered_addresses, encoded, strict=True))

    def compute_range(self) -> tuple[float, float]:
        """Return the lowest and the highest value that can be written, at a scale factor of 0."""
        point = replace(self, scale_factor_address=None, not_available=())
        words = (point.encode_value(sign * _MAX_FLOAT32, {}) or {} for sign in (-1, 1))
        lowest, highest = (float(point.decode_value(item) or 0) for item in words)
        return lowest, highest

    def compute_modulus(self, words: Mapping[int, int]) -> Decimal | None:
        """Return the value at which it overflows, if it is an unsigned integer."""
        if not self.data_type.startswith("uint") or (exponent := self.decode_exponent(words)) is None:
            return None
        return ((1 << 16 * len(self.addresses)) * Decimal(repr(abs(self.scale)))).scaleb(exponent)

    def decode_exponent(self, words: Mapping[int, int]) -> int | None:
        if self.scale_factor_address is None:
            return 0
        exponent = int.from_bytes(words[self.scale_factor_address].to_bytes(2), signed=True)
        return exponent if abs(exponent) <= MAX_SCALE_EXPONENT else None

    def relocate(self, offset: int, scale: float = 1.0) -> Self:
        """Return the point `offset` registers further on, with its values multiplied by `scale`."""
        factor_address = None if self.scale_factor_address is None else self.scale_factor_address + offset
        return replace(
            self, address=self.address + offset, scale_factor_address=factor_address, scale=self.scale * scale
        )

    @property
    def _ordered_addresses(self) -> range:
        return self.addresses if self.word_order == "high_first" else self.addresses[::-1]


class RegisterRange(Table, frozen=True, kw_only=True):
    address: Address
    register_count: Annotated[int, Meta(ge=1, le=32)]
    table: RegisterTable = "holding"

    def __post_init__(self) -> None:
        if self.addresses.stop > ADDRESS_COUNT:
            raise ValueError(f"the range at `address` = {self.address} ends after the last register")

    @property
    def addresses(self) -> range:
        return range(self.address, self.address + self.register_count)


def plan_requests(addresses: Iterable[int]) -> list[range]:
    """Cover exactly `addresses`, since a device may refuse a request that includes an unmapped register."""
    requests: list[range] = []
    for address in sorted(set(addresses)):
        if requests and requests[-1].stop == address and len(requests[-1]) < MAX_REQUEST_REGISTER_COUNT:
            requests[-1] = range(requests[-1].start, address + 1)
        else:
            requests.append(range(address, address + 1))
    return requests


def decode_points(points: Mapping[str, Point], words: Mapping[int, int]) -> Snapshot:
    values = {name: point.decode_value(words) for name, point in points.items()}
    moduli = {name: modulus for name, point in points.items() if (modulus := point.compute_modulus(words))}
    return Snapshot(values, {}, moduli)


async def read_points(read_registers: RegisterReader, points: Mapping[str, Point]) -> Snapshot:
    """Read the scale factors before and after the values. A value whose factor has changed is None."""

    async def read_words(table: RegisterTable, addresses: Iterable[int]) -> dict[int, int]:
        words: dict[int, int] = {}
        for request in plan_requests(addresses):
            words.update(zip(request, await read_registers(table, request), strict=True))
        return words

    values: dict[str, Decimal | None] = dict.fromkeys(points)
    moduli: dict[str, Decimal] = {}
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
        changed_addresses = {address for address, word in earlier_factors.items() if word != words[address]}
        decoded = decode_points(
            {
                name: item
                for name, item in selected.items()
                if item.scale_factor_address not in changed_addresses
            },
            words,
        )
        values |= decoded.values
        moduli |= decoded.moduli
    return Snapshot(values, {}, moduli)
