"""How a set-point is written, as data. No set-point is written without a timeout after which it ends."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated, Final, NamedTuple

from msgspec import Meta

from gridquorum.equipment.driver import DeviceError
from gridquorum.equipment.register_map import Point, RegisterReader, plan_requests, read_points

MAX_CONSTANT_COUNT: Final = 16
# Within the range of every type, and below its "not available" codes.
MAX_HEARTBEAT: Final = 32_000

RegisterWriter = Callable[[int, list[int]], Awaitable[None]]


class Constant(Point, frozen=True, kw_only=True):
    """A value that accompanies each set-point, such as a mode or an enable flag."""

    value: Annotated[float, Meta(ge=-1e18, le=1e18)]


class SetPointMap(NamedTuple):
    """The fields are in the order of writing."""

    # None if the device's timeout is fixed.
    revert_timeout_s: Point | None
    constants_before: Sequence[Constant]
    # Each gets the set-point. Adjacent ones share a request, since a device may check them together.
    set_points_w: Sequence[Point]
    constants_after: Sequence[Constant]
    # A watchdog that needs a changing value.
    heartbeat: Point | None = None

    def list_points(self) -> list[Point]:
        points = self.revert_timeout_s, *self.constants_before, *self.set_points_w, *self.constants_after
        return [point for point in (*points, self.heartbeat) if point is not None]

    def relocate(self, offset: int, scale: float = 1.0) -> "SetPointMap":
        """Return the map `offset` registers further on, with `scale` W for each unit of its set-points."""
        return SetPointMap(
            self.revert_timeout_s and self.revert_timeout_s.relocate(offset),
            [item.relocate(offset) for item in self.constants_before],
            [item.relocate(offset, scale) for item in self.set_points_w],
            [item.relocate(offset) for item in self.constants_after],
            self.heartbeat and self.heartbeat.relocate(offset),
        )


class SetPointWriter:
    def __init__(
        self, read_registers: RegisterReader, write_registers: RegisterWriter, revert_timeout_s: int
    ) -> None:
        self._read_registers, self._write_registers = read_registers, write_registers
        self._revert_timeout_s, self._heartbeat = revert_timeout_s, 0

    async def write_set_point(self, registers: SetPointMap, power_w: float) -> None:
        if (timeout := registers.revert_timeout_s) is not None:
            await self._write_points([timeout], self._revert_timeout_s)
            stored_s = (await read_points(self._read_registers, {"timeout": timeout})).values["timeout"]
            # 0 means "never" to most devices. The register may already be counting down.
            if stored_s is None or not 0 < stored_s <= self._revert_timeout_s:
                raise DeviceError(
                    f"its revert timeout reads {'as not available' if stored_s is None else f'{stored_s} s'} "
                    f"after a write of {self._revert_timeout_s} s, so it gets no set-point"
                )
        for constant in registers.constants_before:
            await self._write_points([constant], constant.value)
        await self._write_points(registers.set_points_w, power_w)
        for constant in registers.constants_after:
            await self._write_points([constant], constant.value)
        if registers.heartbeat is not None:
            self._heartbeat = self._heartbeat % MAX_HEARTBEAT + 1
            await self._write_points([registers.heartbeat], self._heartbeat)

    async def _write_points(self, points: Sequence[Point], value: float) -> None:
        factors: dict[int, int] = {}
        for address in {point.scale_factor_address for point in points}:
            if address is not None:
                (factors[address],) = await self._read_registers("holding", range(address, address + 1))
        words: dict[int, int] = {}
        for point in points:
            if (encoded := point.encode_value(value, factors)) is None:
                raise DeviceError(f"the scale factor of the register at {point.address} is not available")
            words |= encoded
        for request in plan_requests(words):
            await self._write_registers(request.start, [words[address] for address in request])
