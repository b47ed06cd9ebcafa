"""A site's private description: its connection limits and its devices.

Power is in kW, energy in kWh and cost in the district's currency. Positive power is draw from the
district. Every number has a finite range, so decoding also refuses NaN and infinity.
"""

import datetime
import functools
import itertools
from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from gridquorum.config.times import Timestamp

MAX_POWER_KW = 30_000_000.0  # Below the ledger's MAX_POWER_W.
MAX_MAGNITUDE = 1e9
MAX_DEVICE_COUNT = 64
MAX_SESSION_COUNT = 4096
MAX_VEHICLE_COUNT = 1024
MAX_EXPECTED_ARRIVAL_COUNT = 256
INTERVAL_MINUTES = 15
DAY_MINUTES = 1440
WEEKDAY_NAMES = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")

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
PositivePowerKw = Annotated[float, Meta(gt=0, le=MAX_POWER_KW)]
Minutes = Annotated[int, Meta(ge=INTERVAL_MINUTES, multiple_of=INTERVAL_MINUTES)]
MinutesOfDay = Annotated[int, Meta(ge=INTERVAL_MINUTES, le=DAY_MINUTES, multiple_of=INTERVAL_MINUTES)]
Weekdays = Annotated[tuple[Name, ...], Meta(min_length=1, max_length=len(WEEKDAY_NAMES))]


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


class DailyWindow(NamedTuple):
    """Local times. Equal ones mean 24 hours."""

    start: datetime.time
    end: datetime.time
    # The days on which a window starts, from 0 for Monday.
    weekdays: frozenset[int]

    @property
    def nominal_minutes(self) -> int:
        start, end = (60 * time.hour + time.minute for time in (self.start, self.end))
        return (end - start) % DAY_MINUTES or DAY_MINUTES


class ShiftableLoad(_Device, frozen=True, tag="shiftable_load"):
    """Receives `energy_kwh` in each daily window."""

    market: Market
    energy_kwh: NonNegative
    max_kw: PowerSeries
    window_start: datetime.time
    window_end: datetime.time
    weekdays: Weekdays | None = None

    def __post_init__(self) -> None:
        _parse_window(self.window_start, self.window_end, self.weekdays)

    @property
    def window(self) -> DailyWindow:
        return _parse_window(self.window_start, self.window_end, self.weekdays)


class BatchLoad(_Device, frozen=True, tag="batch_load"):
    """Runs once in each daily window, at `power_kw` and without a pause."""

    market: Market
    power_kw: PositivePowerKw
    duration_minutes: MinutesOfDay
    window_start: datetime.time
    window_end: datetime.time
    weekdays: Weekdays | None = None

    def __post_init__(self) -> None:
        if self.duration_minutes > (window_minutes := self.window.nominal_minutes):
            raise ValueError(
                f"`duration_minutes` = {self.duration_minutes} exceeds the {window_minutes} minutes "
                "from `window_start` to `window_end`"
            )

    @property
    def window(self) -> DailyWindow:
        return _parse_window(self.window_start, self.window_end, self.weekdays)

    @property
    def interval_count(self) -> int:
        return self.duration_minutes // INTERVAL_MINUTES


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

    max_kw: PowerSeries
    sessions: Sessions = ()

    def __post_init__(self) -> None:
        check_overlaps(self.sessions)


class Vehicle(ChargingSession, frozen=True, omit_defaults=True):
    """A session at one of a fleet's chargers."""

    charger: Name
    # None stands for the fleet's `charger_kw`.
    max_kw: PowerKw | None = None
    delivered_kwh: NonNegative | None = None
    # What it draws whatever its limit, if its charger is unreachable or does not obey.
    uncontrolled_kw: PowerKw | None = None


Vehicles = Annotated[tuple[Vehicle, ...], Meta(max_length=MAX_SESSION_COUNT)]


class ExpectedArrival(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`count` vehicles, each with `energy_kwh`. A `departure` that is not later is on the next day."""

    arrival: datetime.time
    departure: datetime.time
    energy_kwh: NonNegative
    count: Annotated[int, Meta(ge=1, le=MAX_VEHICLE_COUNT)] = 1
    weekdays: Weekdays | None = None
    max_kw: PowerKw | None = None

    def __post_init__(self) -> None:
        for key, time in (("arrival", self.arrival), ("departure", self.departure)):
            if time.tzinfo is not None:
                raise ValueError(f"`{key}` = {time} must be a local time, without an offset")
        _parse_weekdays(self.weekdays)

    @property
    def weekday_indexes(self) -> frozenset[int]:
        return _parse_weekdays(self.weekdays)


class EvFleet(_Device, frozen=True, tag="ev_fleet"):
    """Charging points that share one set-point. `max_kw` limits their sum at every moment."""

    max_kw: PowerKw
    charger_kw: PowerKw
    # A vehicle gets at least this, or nothing.
    min_charging_kw: PowerKw = 0.0
    expected: Annotated[tuple[ExpectedArrival, ...], Meta(max_length=MAX_EXPECTED_ARRIVAL_COUNT)] = ()
    vehicles: Vehicles = ()

    def __post_init__(self) -> None:
        for key, power_kw in (("max_kw", self.max_kw), ("charger_kw", self.charger_kw)):
            if self.min_charging_kw > power_kw:
                raise ValueError(
                    f"`min_charging_kw` = {self.min_charging_kw:g} exceeds `{key}` = {power_kw:g}"
                )
        check_overlaps(self.vehicles)


def check_overlaps(sessions: Sequence[ChargingSession]) -> None:
    """A charging point serves one vehicle at a time."""
    by_charger = sorted(((getattr(item, "charger", ""), item) for item in sessions), key=_get_session_order)
    for (charger, first), (other_charger, second) in itertools.pairwise(by_charger):
        if charger == other_charger and second.arrival < first.departure:
            remedy = (
                f"both name the `charger` {charger!r}"
                if charger
                else "give each charging point its own device"
            )
            raise ValueError(
                f"the sessions that arrive at {first.arrival} and {second.arrival} overlap; {remedy}"
            )


def _get_session_order(item: tuple[str, ChargingSession]) -> tuple[str, datetime.datetime]:
    return item[0], item[1].arrival


class Pv(_Device, frozen=True, tag="pv"):
    profile: Series
    peak_kw: PowerKw


class Storage(_Device, frozen=True, tag="storage"):
    market: Market
    capacity_kwh: NonNegative
    max_kw: PowerSeries
    initial_kwh: NonNegative
    efficiency: Annotated[float, Meta(gt=0, le=1)] = 1.0
    loss_per_hour: Fraction = 0.0
    cost_per_kwh: NonNegative = 0.0
    min_kwh: NonNegative | Name = 0.0

    def __post_init__(self) -> None:
        for key, energy_kwh in (("initial_kwh", self.initial_kwh), ("min_kwh", self.min_kwh)):
            if not isinstance(energy_kwh, str) and energy_kwh > self.capacity_kwh:
                raise ValueError(f"`{key}` = {energy_kwh:g} exceeds `capacity_kwh` = {self.capacity_kwh:g}")


class Switching(NamedTuple):
    """A switchable unit's keys with their defaults. Times are in intervals."""

    min_on_kw: float
    start_cost: float
    running_cost_per_hour: float
    min_up_count: int
    min_down_count: int
    initial_on: bool
    initial_state_count: int


class _Unit(_Device, frozen=True, kw_only=True):
    """`min_on_kw` makes a device switchable. The other keys need it, so None stands for their defaults."""

    min_on_kw: PositivePowerKw | None = None
    start_cost: NonNegative | None = None
    running_cost_per_hour: NonNegative | None = None
    min_up_minutes: MinutesOfDay | None = None
    min_down_minutes: MinutesOfDay | None = None
    initial_on: bool | None = None
    initial_state_minutes: Minutes | None = None

    @property
    def switching(self) -> Switching | None:
        """None unless the device is switchable."""
        if self.min_on_kw is None:
            return None
        return Switching(
            self.min_on_kw,
            self.start_cost or 0.0,
            self.running_cost_per_hour or 0.0,
            (self.min_up_minutes or INTERVAL_MINUTES) // INTERVAL_MINUTES,
            (self.min_down_minutes or INTERVAL_MINUTES) // INTERVAL_MINUTES,
            bool(self.initial_on),
            min(self.initial_state_minutes or DAY_MINUTES, DAY_MINUTES) // INTERVAL_MINUTES,
        )

    def _check_output_range(self, min_kw: PowerSeries, max_kw: PowerSeries) -> None:
        """Checks the constants. `SiteChecker` checks a bound that is a forecast column."""
        if self.min_on_kw is None:
            for key in _Unit.__struct_fields__:
                if key not in _Device.__struct_fields__ and getattr(self, key) is not None:
                    raise ValueError(f"`{key}` needs `min_on_kw`, the lowest power while the device is on")
        elif min_kw:
            raise ValueError(
                f"`min_kw` = {min_kw!r} keeps the device on at all times, but `min_on_kw` lets it stop; "
                "remove one of them"
            )
        key, lowest_kw = ("min_kw", min_kw) if self.min_on_kw is None else ("min_on_kw", self.min_on_kw)
        if not (isinstance(lowest_kw, str) or isinstance(max_kw, str)) and lowest_kw > max_kw:
            raise ValueError(f"`{key}` = {lowest_kw:g} exceeds `max_kw` = {max_kw:g}")


class Generator(_Unit, frozen=True, tag="generator"):
    market: Market
    max_kw: PowerSeries
    cost_per_kwh: Series
    min_kw: PowerSeries = 0.0
    quadratic_cost: NonNegative = 0.0
    ramp_kw: NonNegative | None = None

    def __post_init__(self) -> None:
        self._check_output_range(self.min_kw, self.max_kw)


class Chp(_Unit, frozen=True, tag="chp"):
    """Combined heat and power; the limits and costs refer to the electric output."""

    max_kw: PowerSeries
    cost_per_kwh: Series
    heat_to_power_ratio: NonNegative
    min_kw: PowerSeries = 0.0
    quadratic_cost: NonNegative = 0.0
    ramp_kw: NonNegative | None = None

    def __post_init__(self) -> None:
        self._check_output_range(self.min_kw, self.max_kw)


class HeatPump(_Unit, frozen=True, tag="heat_pump"):
    max_kw: PowerSeries
    cop: Positive | Name

    def __post_init__(self) -> None:
        self._check_output_range(0.0, self.max_kw)


class ThermalZone(_Device, frozen=True, tag="thermal_zone"):
    market: Market
    max_kw: PowerSeries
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
    max_kw: PowerSeries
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
    # If set, the flow may pass the two limits at this surcharge, up to the site's connection limits.
    excess_price_per_kwh: Positive | None = None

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
    | BatchLoad
    | EvCharger
    | EvFleet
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


class Tariff(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a site pays a supplier of its own for electricity, and gets from it, per kWh."""

    import_price: Series
    export_price: Series = 0.0


class SiteSpecification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: Name
    kind: str = ""
    feeder: Name | None = None
    electricity: ConnectionLimits = ConnectionLimits()
    heat: ConnectionLimits = ConnectionLimits()
    devices: Annotated[tuple[Device, ...], Meta(max_length=MAX_DEVICE_COUNT)] = ()
    cost_mask_fraction: Annotated[float, Meta(ge=0, le=0.5)] | None = None
    # Only behind a shared limit.
    tariff: Tariff | None = None
    # None stands for `feeder`.
    heat_feeder: Name | None = None

    @property
    def feeders(self) -> tuple[str | None, str | None]:
        """The feeders in market order."""
        return (self.feeder, self.heat_feeder or self.feeder)

    def __post_init__(self) -> None:
        grids = [device for device in self.devices if isinstance(device, Grid)]
        if len(grids) > 1 and any(grid.excess_price_per_kwh for grid in grids):
            raise ValueError(
                "`excess_price_per_kwh` needs a site with one `grid` device, since its one meter does not "
                "show which contract is exceeded"
            )

    @property
    def limits(self) -> tuple[ConnectionLimits, ConnectionLimits]:
        """The connection limits in market order."""
        return (self.electricity, self.heat)


@functools.lru_cache(MAX_DEVICE_COUNT)
def _parse_window(
    window_start: datetime.time, window_end: datetime.time, weekdays: Weekdays | None
) -> DailyWindow:
    for key, time in (("window_start", window_start), ("window_end", window_end)):
        if time.tzinfo is not None or time.minute % INTERVAL_MINUTES or time.second or time.microsecond:
            raise ValueError(f"`{key}` = {time} must be a local time on a 15-minute boundary")
    return DailyWindow(window_start, window_end, _parse_weekdays(weekdays))


def _parse_weekdays(weekdays: Weekdays | None) -> frozenset[int]:
    return frozenset(map(_parse_weekday, weekdays or WEEKDAY_NAMES))


def _parse_weekday(name: str) -> int:
    for index, full_name in enumerate(WEEKDAY_NAMES):
        if len(name) >= 3 and full_name.startswith(name.lower()):
            return index
    raise ValueError(
        f'`weekdays` has {name!r}; expected one day in each item, as in ["mon", "tue", "friday"]'
    )
