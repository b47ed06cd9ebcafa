"""A site's private description: its connection limits and its devices.

Power is in kW, energy in kWh and cost in the district's currency. Positive power is draw from the
district. Every number has a finite range, so decoding also refuses NaN and infinity.
"""

import datetime
import itertools
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from gridquorum.config.times import Timestamp

MAX_POWER_KW = 30_000_000.0  # Below the ledger's MAX_POWER_W.
MAX_MAGNITUDE = 1e9
MAX_DEVICE_COUNT = 64
MAX_SESSION_COUNT = 4096

Market = Literal["electricity", "heat"]
Name = Annotated[str, Meta(min_length=1, max_length=128)]
Number = Annotated[float, Meta(ge=-MAX_MAGNITUDE, le=MAX_MAGNITUDE)]
NonNegative = Annotated[float, Meta(ge=0, le=MAX_MAGNITUDE)]
Positive = Annotated[float, Meta(gt=0, le=MAX_MAGNITUDE)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
PowerKw = Annotated[float, Meta(ge=0, le=MAX_POWER_KW)]
Series = Number | Name
"""A constant, or the name of a forecast column."""
PowerSeries = PowerKw | Name


class _Device(msgspec.Struct, frozen=True, kw_only=True, tag_field="type", forbid_unknown_fields=True):
    # Identifies the device in a live agent's inputs and set-points.
    name: Name | None = None

    @property
    def type_name(self) -> str:
        """The value of the `type` key, such as "heat_pump"."""
        return str(self.__struct_config__.tag)


class FixedLoad(_Device, frozen=True, tag="fixed_load"):
    market: Market
    profile: Series
    scale_kw: Number


class CurtailableLoad(_Device, frozen=True, tag="curtailable_load"):
    market: Market
    profile: Series
    scale_kw: NonNegative
    min_fraction: Fraction
    cost_per_kwh: Number
    quadratic_cost: NonNegative = 0.0


class ShiftableLoad(_Device, frozen=True, tag="shiftable_load"):
    """Receives `energy_kwh` in each daily window. Equal start and end times mean a 24-hour window."""

    market: Market
    energy_kwh: NonNegative
    max_kw: PowerKw
    window_start: datetime.time
    window_end: datetime.time

    def __post_init__(self) -> None:
        for key, time in (("window_start", self.window_start), ("window_end", self.window_end)):
            if time.tzinfo is not None or time.minute % 15 or time.second or time.microsecond:
                raise ValueError(f"`{key}` = {time} must be a local time on a 15-minute boundary")


class ChargingSession(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    arrival: Timestamp
    departure: Timestamp
    energy_kwh: NonNegative

    def __post_init__(self) -> None:
        if self.departure <= self.arrival:
            raise ValueError(f"`departure` = {self.departure} must be after `arrival` = {self.arrival}")


Sessions = Annotated[tuple[ChargingSession, ...], Meta(max_length=MAX_SESSION_COUNT)]


class EvCharger(_Device, frozen=True, tag="ev_charger"):
    """One charging point, which serves one vehicle at a time."""

    max_kw: PowerKw
    sessions: Sessions = ()

    def __post_init__(self) -> None:
        for first, second in itertools.pairwise(sorted(self.sessions, key=lambda item: item.arrival)):
            if second.arrival < first.departure:
                raise ValueError(
                    f"the sessions that arrive at {first.arrival} and {second.arrival} overlap; "
                    "give each charging point its own device"
                )


class Pv(_Device, frozen=True, tag="pv"):
    profile: Series
    peak_kw: PowerKw


class Storage(_Device, frozen=True, tag="storage"):
    market: Market
    capacity_kwh: NonNegative
    max_kw: PowerKw
    initial_kwh: NonNegative
    efficiency: Annotated[float, Meta(gt=0, le=1)] = 1.0
    loss_per_hour: Fraction = 0.0
    cost_per_kwh: NonNegative = 0.0
    min_kwh: NonNegative = 0.0

    def __post_init__(self) -> None:
        for key, energy_kwh in (("initial_kwh", self.initial_kwh), ("min_kwh", self.min_kwh)):
            if energy_kwh > self.capacity_kwh:
                raise ValueError(f"`{key}` = {energy_kwh:g} exceeds `capacity_kwh` = {self.capacity_kwh:g}")


class Generator(_Device, frozen=True, tag="generator"):
    market: Market
    max_kw: PowerKw
    cost_per_kwh: Series
    min_kw: PowerKw = 0.0
    quadratic_cost: NonNegative = 0.0
    ramp_kw: NonNegative | None = None

    def __post_init__(self) -> None:
        _check_output_range(self.min_kw, self.max_kw)


class Chp(_Device, frozen=True, tag="chp"):
    """Combined heat and power; the limits and costs refer to the electric output."""

    max_kw: PowerKw
    cost_per_kwh: Series
    heat_to_power_ratio: NonNegative
    min_kw: PowerKw = 0.0
    quadratic_cost: NonNegative = 0.0
    ramp_kw: NonNegative | None = None

    def __post_init__(self) -> None:
        _check_output_range(self.min_kw, self.max_kw)


class HeatPump(_Device, frozen=True, tag="heat_pump"):
    max_kw: PowerKw
    cop: Positive | Name


class ThermalZone(_Device, frozen=True, tag="thermal_zone"):
    market: Market
    max_kw: PowerKw
    gain: Number
    capacitance_kwh_per_k: Positive
    conductance_kw_per_k: NonNegative
    ambient_c: Series
    initial_c: Number
    min_c: Series
    max_c: Series
    violation_cost: NonNegative
    # Unlike `min_c` and `max_c`, no price overrides these.
    hard_min_c: Number | None = None
    hard_max_c: Number | None = None

    def __post_init__(self) -> None:
        if self.hard_min_c is not None and self.hard_max_c is not None and self.hard_min_c >= self.hard_max_c:
            raise ValueError(
                f"`hard_min_c` = {self.hard_min_c:g} must be below `hard_max_c` = {self.hard_max_c:g}"
            )


class HeatDump(_Device, frozen=True, tag="heat_dump"):
    max_kw: PowerKw
    cost_per_kwh: Number = 0.0


class Grid(_Device, frozen=True, tag="grid"):
    max_import_kw: PowerSeries
    max_export_kw: PowerSeries
    import_price: Series
    export_price: Series
    # None stands for a share of the tariff.
    rescheduling_cost_per_kwh: NonNegative | None = None
    # On the highest import of an interval in each calendar month.
    peak_charge_per_kw: NonNegative = 0.0
    # The peak that a month reaches anyway, below which shaving saves nothing.
    base_peak_kw: PowerKw | None = None

    def __post_init__(self) -> None:
        if self.peak_charge_per_kw and self.base_peak_kw is None:
            raise ValueError(
                "`peak_charge_per_kw` needs `base_peak_kw`, the import that a month reaches anyway; "
                "otherwise its first day would shed load to lower a peak that a later day exceeds"
            )


Device = (
    FixedLoad
    | CurtailableLoad
    | ShiftableLoad
    | EvCharger
    | Pv
    | Storage
    | Generator
    | Chp
    | HeatPump
    | ThermalZone
    | HeatDump
    | Grid
)


class ConnectionLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_draw_kw: PowerKw = 0.0
    max_supply_kw: PowerKw = 0.0

    @property
    def lower_w(self) -> int:
        return -round(self.max_supply_kw * 1000)

    @property
    def upper_w(self) -> int:
        return round(self.max_draw_kw * 1000)


class SiteSpecification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: Name
    kind: str = ""
    feeder: Name | None = None
    electricity: ConnectionLimits = ConnectionLimits()
    heat: ConnectionLimits = ConnectionLimits()
    devices: Annotated[tuple[Device, ...], Meta(max_length=MAX_DEVICE_COUNT)] = ()
    cost_mask_fraction: Annotated[float, Meta(ge=0, le=0.5)] | None = None

    @property
    def limits(self) -> tuple[ConnectionLimits, ConnectionLimits]:
        """The connection limits in market order."""
        return (self.electricity, self.heat)


def _check_output_range(min_kw: float, max_kw: float) -> None:
    if min_kw > max_kw:
        raise ValueError(f"`min_kw` = {min_kw:g} exceeds `max_kw` = {max_kw:g}")
