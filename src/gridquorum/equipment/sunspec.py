"""The driver of a SunSpec meter, which finds its register map on the device.

A device has the marker "SunS" at one of three base addresses. Models follow it, each with an ID register, a
length register and that many further registers, until the ID 0xFFFF.
"""

import struct
from decimal import Decimal
from functools import partial
from typing import Final, NamedTuple

from gridquorum.equipment.config import SunSpecConfig
from gridquorum.equipment.driver import DeviceError, Snapshot, UnreachableError
from gridquorum.equipment.modbus_bus import ModbusBus
from gridquorum.equipment.register_map import ADDRESS_COUNT
from gridquorum.equipment.sunspec_models import COMMON_MODEL_ID, COMMON_TEXT_OFFSETS, POINTS_BY_MODEL_ID

BASE_ADDRESSES: Final = (40_000, 0, 50_000)
MARKER: Final = [0x5375, 0x6E53]
END_MODEL_ID: Final = 0xFFFF
HEADER_LENGTH: Final = 2
MAX_MODEL_COUNT: Final = 128
ACCUMULATOR_NAMES: Final = ("drawn_wh", "supplied_wh")


class Model(NamedTuple):
    model_id: int
    # Of its ID register.
    address: int
    # Without the header.
    length: int


class SunSpecDriver:
    def __init__(self, config: SunSpecConfig, bus: ModbusBus) -> None:
        self.description, self.period_s = f"{config.endpoint}, unit {config.unit_id}", config.period_s
        self._model_address, self._bus = config.model_address, bus
        self._read_registers = partial(bus.read_registers, config.unit_id, "holding")
        self._model: Model | None = None
        self._identity: dict[str, str] = {}
        # The accumulators that have been above 0 since this driver was created.
        self._started_names: set[str] = set()

    async def read_snapshot(self) -> Snapshot:
        # After any failure the device may have restarted with other models.
        model, self._model = self._model, None
        model = model or await self._discover_meter()
        points = POINTS_BY_MODEL_ID[model.model_id]
        last_offset = max(
            max(point.addresses[-1], point.scale_factor_address or 0) for point in points.values()
        )
        # One request, so that the values and their scale factors belong together.
        words = await self._read_model(model, last_offset + 1)
        self._model = model
        values = {name: point.decode_value(dict(enumerate(words))) for name, point in points.items()}
        return Snapshot(values | self._mask_false_zeros(values), self._identity)

    def close(self) -> None:
        self._bus.close()

    def _mask_false_zeros(self, values: dict[str, Decimal | None]) -> dict[str, None]:
        """0 is an accumulator's "not available" code, but also the export of a site that never exports."""
        counting_names = {name for name in ACCUMULATOR_NAMES if values[name]}
        self._started_names |= counting_names
        return {
            name: None
            for name in ACCUMULATOR_NAMES
            if values[name] == 0 and (name in self._started_names or not counting_names)
        }

    async def _read_model(self, model: Model, register_count: int) -> list[int]:
        name = f"model {model.model_id} at address {model.address}"
        if register_count > HEADER_LENGTH + model.length:
            raise DeviceError(f"{name} has only {model.length} registers")
        words = await self._read_registers(range(model.address, model.address + register_count))
        if words[:HEADER_LENGTH] != [model.model_id, model.length]:
            raise DeviceError(f"{name} has been replaced by model {words[0]} of length {words[1]}")
        return words

    async def _discover_meter(self) -> Model:
        models = await self._list_models()
        listing = ", ".join(f"{model.model_id} at {model.address}" for model in models) or "none"
        meters = [
            model
            for model in models
            if model.model_id in POINTS_BY_MODEL_ID and self._model_address in (None, model.address)
        ]
        if not meters:
            location = "" if self._model_address is None else f" at `model_address` = {self._model_address}"
            raise DeviceError(f"the device has no meter model{location}; its models are {listing}")
        if len(meters) > 1:
            raise DeviceError(f"select a meter with `model_address`; the device's models are {listing}")
        (meter,), identity = meters, {}
        # An inverter lists each attached meter after a common model of that meter's own.
        if commons := [model for model in models[: models.index(meter)] if model.model_id == COMMON_MODEL_ID]:
            words = await self._read_model(commons[-1], COMMON_TEXT_OFFSETS["serial_number"].stop)
            for name, offsets in COMMON_TEXT_OFFSETS.items():
                data = struct.pack(f">{len(offsets)}H", *words[offsets.start : offsets.stop])
                identity[name] = data.partition(b"\0")[0].decode(errors="replace").strip()
        self._identity = identity | {"sunspec_models": listing}
        return meter

    async def _list_models(self) -> list[Model]:
        address, models = await self._find_base_address() + len(MARKER), list[Model]()
        while len(models) < MAX_MODEL_COUNT:
            # Some devices have no length register after the end ID.
            (model_id,) = await self._read_registers(range(address, address + 1))
            if model_id == END_MODEL_ID:
                return models
            if address + HEADER_LENGTH >= ADDRESS_COUNT:
                break
            (length,) = await self._read_registers(range(address + 1, address + HEADER_LENGTH))
            models.append(Model(model_id, address, length))
            if (address := address + HEADER_LENGTH + length) >= ADDRESS_COUNT:
                break
        raise DeviceError(f"the list of SunSpec models has no end after {len(models)} models")

    async def _find_base_address(self) -> int:
        errors = []
        for address in BASE_ADDRESSES:
            try:
                if await self._read_registers(range(address, address + len(MARKER))) == MARKER:
                    return address
            except DeviceError as error:
                # Some devices ignore a request for an unmapped register.
                errors.append(error)
        if sum(isinstance(error, UnreachableError) for error in errors) == len(BASE_ADDRESSES):
            raise errors[0]
        raise DeviceError("no SunSpec marker is at address 40000, 0 or 50000; enable SunSpec on the device")
