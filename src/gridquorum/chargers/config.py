"""The [ocpp] table of a site's config."""

import datetime
from collections import Counter
from typing import Annotated, Final, Literal

from msgspec import Meta

from gridquorum.local_io.config import ListenerConfig, Port, Table
from gridquorum.network.addresses import is_loopback

# Below the HTTP server's limit on connections, since a charger's new one can overlap its old one.
MAX_CHARGER_COUNT: Final = 240
MAX_CONNECTOR_COUNT: Final = 4
MAX_ID_TAG_LENGTH: Final = 20
# IEC 61851 has no lower current.
MIN_CURRENT_A: Final = 6.0
# Security profile 2 lets a charger support only these. Python's defaults have the profile's other two.
RSA_CIPHERS: Final = ("AES256-GCM-SHA384", "AES128-GCM-SHA256")

# It is a file's name, and the user name of HTTP Basic authentication.
ChargerId = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9*._-]{0,47}\Z")]
_Amount = Annotated[float, Meta(ge=0, le=1e6)]
_PositiveAmount = Annotated[float, Meta(gt=0, le=1e6)]


class TagConfig(Table, frozen=True, kw_only=True):
    """What a vehicle needs in each session."""

    energy_kwh: _Amount
    # The next such local time after its arrival.
    departure: datetime.time | None = None
    stay_hours: Annotated[float, Meta(ge=0.01, le=24 * 14)] | None = None
    # If the vehicle takes less than its charger can give.
    max_kw: _PositiveAmount | None = None

    def __post_init__(self) -> None:
        if (self.departure is None) == (self.stay_hours is None):
            raise ValueError("set either `departure` or `stay_hours`")
        if self.departure is not None and self.departure.tzinfo is not None:
            raise ValueError(f"`departure` = {self.departure} must be a local time, without an offset")


class ChargerConfig(Table, frozen=True, kw_only=True):
    """Chargers of one kind. The powers are those of each connector."""

    ids: Annotated[tuple[ChargerId, ...], Meta(min_length=1)]
    connector_count: Annotated[int, Meta(ge=1, le=MAX_CONNECTOR_COUNT)] = 1
    # By default the fleet's `charger_kw`, and a share of its `max_kw`.
    max_kw: _PositiveAmount | None = None
    fallback_kw: _Amount | None = None
    unit: Literal["W", "A"] = "W"
    phase_count: Literal[1, 2, 3] = 3
    voltage_v: Annotated[float, Meta(ge=50, le=1000)] = 230.0

    @property
    def kw_per_ampere(self) -> float:
        return self.phase_count * self.voltage_v / 1000


class OcppConfig(ListenerConfig, frozen=True, kw_only=True):
    chargers: Annotated[tuple[ChargerConfig, ...], Meta(min_length=1)]
    # The `ev_fleet`, if the site has several.
    device: str | None = None
    port: Port = 7412
    # 1 sends the passwords in clear text, so beyond loopback it must be stated.
    security_profile: Literal[1, 2] | None = None
    tags: dict[str, TagConfig] = {}  # noqa: RUF012
    # Without it, an id tag that is not in `tags` is refused.
    default_tag: TagConfig | None = None
    profile_lifetime_s: Annotated[int, Meta(ge=2, le=3600)] = 300
    # For an answer, for a lost link to return, and for a vehicle to follow a lower limit.
    timeout_s: Annotated[float, Meta(ge=0.1, le=600)] = 30.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.security_profile not in (None, 1 if self.certificate is None else 2):
            raise ValueError("`security_profile` is 2 with `certificate` and `private_key`, and 1 without")
        if self.certificate is None and self.security_profile is None and not is_loopback(self.host):
            raise ValueError(
                f"`host` = {self.host!r} is not loopback, so set `certificate` and `private_key` or, on a "
                "network that only the chargers use, `security_profile` = 1"
            )
        ids = [item for group in self.chargers for item in group.ids]
        if len(ids) > MAX_CHARGER_COUNT:
            raise ValueError(f"`chargers` has {len(ids)} ids; the limit is {MAX_CHARGER_COUNT}")
        for key, names in (("ids", ids), ("tags", list(self.tags))):
            for name, count in Counter(item.upper() for item in names).items():
                if count > 1:
                    raise ValueError(f"`{key}` has {name!r} more than once, ignoring case")
        for tag in self.tags:
            if len(tag) > MAX_ID_TAG_LENGTH:
                raise ValueError(
                    f"`tags` has {tag!r}, but an id tag has at most {MAX_ID_TAG_LENGTH} characters"
                )
        if not self.tags and self.default_tag is None:
            raise ValueError("set `default_tag` or `tags`, or every vehicle is refused")
