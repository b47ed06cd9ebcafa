"""What a site's devices report to the agent, and the set-points that they get."""

from enum import StrEnum
from typing import Annotated, Final

import msgspec

from gridquorum.config.times import Timestamp
from gridquorum.site.specification import (
    MAX_SESSION_COUNT,
    MAX_VEHICLE_COUNT,
    Name,
    NonNegative,
    Number,
    PowerKw,
    Sessions,
    Vehicle,
)

MAX_OVERRIDE_ID_LENGTH: Final = 64


class Trip(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The next departure of the vehicle with an OCPP id tag, and what it needs in the session before it."""

    id_tag: Name
    departure: Timestamp
    energy_kwh: NonNegative


Trips = Annotated[tuple[Trip, ...], msgspec.Meta(max_length=MAX_SESSION_COUNT)]


class Measurement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    device: str
    # Required, because a broker or a queue can deliver a message long after it was sent.
    time: Timestamp
    temperature_c: Number | None = None
    stored_kwh: Number | None = None
    soc_percent: Number | None = None
    # In the direction of its set-point: a plant's output, a load's draw, or a store's charging.
    power_kw: Number | None = None
    delivered_kwh: NonNegative | None = None
    peak_kw: PowerKw | None = None
    # Whether a switchable unit or a batch is running.
    is_on: bool | None = None
    # Replaces all of a charging point's sessions.
    sessions: Sessions | None = None
    in_service: bool | None = None
    expected_return: Timestamp | None = None
    # Each replaces a fleet's whole list.
    vehicles: Annotated[tuple[Vehicle, ...], msgspec.Meta(max_length=MAX_VEHICLE_COUNT)] | None = None
    trips: Trips | None = None

    def __post_init__(self) -> None:
        if self.expected_return and self.in_service is not False:
            raise ValueError("`expected_return` needs `in_service` = false")
        if self.soc_percent is not None and self.stored_kwh is not None:
            raise ValueError("send either `soc_percent` or `stored_kwh`")

    @property
    def has_only_power(self) -> bool:
        return self.power_kw is not None and self == Measurement(
            self.device, self.time, power_kw=self.power_kw
        )


class Override(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    device: str
    # None ends the device's override.
    controls_kw: dict[str, PowerKw] | None
    until: Timestamp | None = None
    # Chosen by the sender. An end that has one applies only to the override with the same.
    id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_OVERRIDE_ID_LENGTH)] | None = None

    def replaces(self, current_id: str | None) -> bool:
        """Whether this message replaces or ends the override that has `current_id`."""
        return self.controls_kw is not None or self.id in (None, current_id)


class Source(StrEnum):
    SCHEDULE = "schedule"
    LOCAL = "local"
    SITE_LIMIT = "site_limit"
    HARD_LIMIT = "hard_limit"
    OVERRIDE = "override"


class TimedSetPoint(msgspec.Struct, frozen=True, gc=False):
    start: str
    expires: str
    source: Source
    # Of the block that published the schedule; None for any other source.
    height: int | None
    controls_kw: dict[str, float]


class NetPower(msgspec.Struct, frozen=True):
    start: str
    expires: str
    height: int
    electricity_kw: float
    heat_kw: float


class SetPoints(msgspec.Struct, frozen=True):
    """Each list is in order of time. A device's list begins now and has no gaps."""

    site: str
    devices: dict[str, list[TimedSetPoint]]
    # The site's verified row of the schedule.
    schedule: list[NetPower]
    # By fleet: the present power in kW of each charger that has a vehicle.
    chargers: dict[str, dict[str, float]] = {}
    # By device: its first set-point as one number.
    present_kw: dict[str, float] = {}
