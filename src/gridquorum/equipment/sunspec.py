"""The driver of a SunSpec meter, inverter or store, which finds its register map on the device.

A device has the marker "SunS" at one of three base addresses. Models follow it, each with an ID register, a
length register and that many further registers, until the ID 0xFFFF. Some end with 0, or with no register.
"""

import math
import struct
from collections.abc import Iterable
from decimal import Decimal
from functools import partial
from typing import Final, NamedTuple

from gridquorum.equipment.config import RoleName, SunSpecConfig, SunSpecEquipmentConfig
from gridquorum.equipment.driver import DeviceError, Snapshot, UnreachableError
from gridquorum.equipment.modbus_bus import ModbusBus
from gridquorum.equipment.register_map import ADDRESS_COUNT, Point, decode_points
from gridquorum.equipment.set_point_map import SetPointMap, SetPointWriter
from gridquorum.equipment.sunspec_models import (
    BASE_ADDRESSES,
    COMMON_MODEL_ID,
    COMMON_TEXT_OFFSETS,
    END_MODEL_ID,
    MARKER,
    ROLES,
)

HEADER_LENGTH: Final = 2
MAX_MODEL_COUNT: Final = 128
# The list has ended if an ID's register fails this often while the marker can be read.
END_FAILURE_COUNT: Final = 2
ACCUMULATOR_NAMES: Final = ("drawn_wh", "supplied_wh")


class Model(NamedTuple):
    model_id: int
    # Of its ID register.
    address: int
    # Without the header.
    length: int


class _Layout(NamedTuple):
    """What discovery has found of one device."""

    # By ID, including the common model.
    models: dict[int, Model]
    # All models of the unit, for messages.
    listing: str


class SunSpecDriver:
    def __init__(
        self, config: SunSpecConfig | SunSpecEquipmentConfig, bus: ModbusBus, role_name: RoleName = "meter"
    ) -> None:
        self.description, self.period_s = f"{config.endpoint}, unit {config.unit_id}", config.period_s
        self._model_address, self._bus = config.model_address, bus
        self._role_name, self._role = role_name, ROLES[role_name]
        self._read_registers = partial(bus.read_registers, config.unit_id, "holding")
        self.revert_timeout_s: int | None = None
        self._writer: SetPointWriter | None = None
        if isinstance(config, SunSpecEquipmentConfig) and self._role.controls and not config.read_only:
            self.revert_timeout_s, self._writer = config.revert_timeout_s, bus.create_writer(config)
        self._ratio = config.transformer_ratio if isinstance(config, SunSpecConfig) else 1.0
        self._layout: _Layout | None = None
        # Of the latest snapshot, at their addresses, and the largest set-point that they can express.
        self._control: tuple[SetPointMap, float] | None = None
        # The accumulators that have been above 0 since this driver was created.
        self._started_names: set[str] = set()

    async def read_snapshot(self) -> Snapshot:
        # After any failure the device may have restarted with other models.
        layout, self._layout, self._control = self._layout, None, None
        layout = layout or await self._discover_device()
        # At each poll, since another device may have taken the address.
        identity = await self._read_identity(layout) | {"sunspec_models": layout.listing}
        values: dict[str, Decimal | None] = {}
        moduli: dict[str, Decimal] = {}
        for model_id, points in {**self._role.main_points, **self._role.other_points}.items():
            if model_id in layout.models and any(values.get(name) is None for name in points):
                words = await self._read_points(layout.models[model_id], points.values())
                decoded = decode_points(points, words)
                values |= decoded.values
                moduli |= decoded.moduli
        if self._writer is not None:
            model_id, self._control = await self._select_control(layout)
            identity["control_model"] = str(model_id)
        self._layout = layout
        return Snapshot(values | self._mask_false_zeros(values), identity, moduli).multiply_values(
            self._ratio
        )

    async def write_set_point(self, power_w: float) -> None:
        if self._writer is None or self._control is None:
            raise DeviceError("it takes no set-point")
        registers, max_w = self._control
        await self._writer.write_set_point(registers, min(max(power_w, -max_w), max_w))

    def close(self) -> None:
        self._bus.close()

    def _mask_false_zeros(self, values: dict[str, Decimal | None]) -> dict[str, None]:
        """0 is an accumulator's "not available" code, but also the export of a site that never exports."""
        counting_names = {name for name in ACCUMULATOR_NAMES if values.get(name)}
        self._started_names |= counting_names
        return {
            name: None
            for name in ACCUMULATOR_NAMES
            if values.get(name) == 0 and (name in self._started_names or not counting_names)
        }

    async def _select_control(self, layout: _Layout) -> tuple[int, tuple[SetPointMap, float]]:
        for model_id, registers, ratings_w in self._role.controls:
            if (model := layout.models.get(model_id)) is None or registers.revert_timeout_s is None:
                continue
            words = await self._read_points(model, registers.list_points())
            is_implemented = registers.revert_timeout_s.decode_value(words) is not None
            if not is_implemented or registers.set_points_w[0].decode_exponent(words) is None:
                continue
            if not ratings_w:
                return model_id, (registers.relocate(model.address), math.inf)
            for rating_id, point in ratings_w:
                if rating_id in layout.models and (
                    rating_w := point.decode_value(await self._read_points(layout.models[rating_id], [point]))
                ):
                    return model_id, (
                        registers.relocate(model.address, float(rating_w) / 100),
                        float(rating_w),
                    )
        model_ids = " or ".join(str(control.model_id) for control in self._role.controls)
        raise DeviceError(
            f"it has no control model {model_ids} with a revert timeout and a rating; its models are "
            f"{layout.listing}. Write a register map, or set `read_only` = true"
        )

    async def _read_identity(self, layout: _Layout) -> dict[str, str]:
        identity = {}
        if (common := layout.models.get(COMMON_MODEL_ID)) is not None:
            words = await self._read_model(common, COMMON_TEXT_OFFSETS["serial_number"].stop)
            for name, offsets in COMMON_TEXT_OFFSETS.items():
                data = struct.pack(f">{len(offsets)}H", *words[offsets.start : offsets.stop])
                identity[name] = data.partition(b"\0")[0].decode(errors="replace").strip()
        return identity

    async def _read_points(self, model: Model, points: Iterable[Point]) -> dict[int, int]:
        """Return the words by offset. One request keeps the values and their scale factors together."""
        last_offset = max(max(point.addresses[-1], point.scale_factor_address or 0) for point in points)
        return dict(enumerate(await self._read_model(model, last_offset + 1)))

    async def _read_model(self, model: Model, register_count: int) -> list[int]:
        name = f"model {model.model_id} at address {model.address}"
        if register_count > HEADER_LENGTH + model.length:
            raise DeviceError(f"{name} has only {model.length} registers")
        words = await self._read_registers(range(model.address, model.address + register_count))
        if words[:HEADER_LENGTH] != [model.model_id, model.length]:
            raise DeviceError(f"{name} has been replaced by model {words[0]} of length {words[1]}")
        return words

    async def _discover_device(self) -> _Layout:
        models, role_name = await self._list_models(), self._role_name
        listing = ", ".join(f"{model.model_id} at {model.address}" for model in models) or "none"
        # An inverter lists each attached device after a common model of that device's own.
        groups: list[list[Model]] = [[]]
        for model in models:
            if model.model_id == COMMON_MODEL_ID:
                groups.append([])
            groups[-1].append(model)
        devices = []
        for group in groups:
            others = {item.model_id: item for item in group if item.model_id not in self._role.main_points}
            main = [item for item in group if item.model_id in self._role.main_points]
            # Different models describe one plant or store, but each is a meter of its own.
            is_one_device = role_name != "meter" and len({item.model_id for item in main}) == len(main)
            for device in [main] if is_one_device else [[item] for item in main]:
                if any(self._model_address in (None, item.address) for item in device):
                    devices.append(others | {item.model_id: item for item in device})
        if not devices:
            location = "" if self._model_address is None else f" at `model_address` = {self._model_address}"
            raise DeviceError(f"the device has no {role_name} model{location}; its models are {listing}")
        if len(devices) > 1:
            raise DeviceError(
                f"select a {role_name} model with `model_address`; the device's models are {listing}"
            )
        return _Layout(devices[0], listing)

    async def _list_models(self) -> list[Model]:
        base_address = await self._find_base_address()
        address, models = base_address + len(MARKER), list[Model]()
        while len(models) < MAX_MODEL_COUNT:
            # Some devices have no length register after the end ID.
            if (model_id := await self._read_model_id(address, base_address)) in (END_MODEL_ID, 0):
                return models
            if address + HEADER_LENGTH >= ADDRESS_COUNT:
                break
            (length,) = await self._read_registers(range(address + 1, address + HEADER_LENGTH))
            models.append(Model(model_id, address, length))
            if (address := address + HEADER_LENGTH + length) >= ADDRESS_COUNT:
                break
        raise DeviceError(f"the list of SunSpec models has no end after {len(models)} models")

    async def _read_model_id(self, address: int, base_address: int) -> int:
        """Return the end ID if `address` is unmapped. A single failure must not hide a model."""
        for _ in range(END_FAILURE_COUNT):
            try:
                return (await self._read_registers(range(address, address + 1)))[0]
            except DeviceError:
                await self._read_registers(range(base_address, base_address + len(MARKER)))
        return END_MODEL_ID

    async def _find_base_address(self) -> int:
        errors = []
        for address in BASE_ADDRESSES:
            try:
                if await self._read_registers(range(address, address + len(MARKER))) == MARKER:
                    return address
            except DeviceError as error:
                # Some devices ignore a request for an unmapped register.
                errors.append(error)
        # The marker may be at an address that has not answered.
        if unanswered := [item for item in errors if isinstance(item, UnreachableError)]:
            raise unanswered[0]
        raise DeviceError("no SunSpec marker is at address 40000, 0 or 50000; enable SunSpec on the device")
