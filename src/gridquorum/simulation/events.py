"""The events that a scenario injects into a simulated district."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from gridquorum.site.specification import MAX_POWER_KW, Fraction, Market, Name, NonNegative, Number, Positive

Ordinal = Annotated[int, Meta(ge=1)]
SiteIds = Annotated[tuple[Name, ...], Meta(min_length=1)]

AttackMode = Literal[
    "out_of_bounds",
    "replay",
    "equivocate",
    "oscillate",
    "phantom_supply",
    "meter_scale",
    "meter_rollback",
    "meter_forge",
    "check_meter_scale",
    "always_maximum",
    "missing_notice",
    "poison_warm_start",
    "adaptive",
    "join_closing",
    "leave_closing",
    "last_moment",
    "force_grace",
    "false_cost",
    "phantom_ahead",
    "collude",
    "false_fallback",
    "flip_bounds",
    "request_flood",
    "join_in_turn",
    "pause_closing",
    "shell_trade",
    "shell_ahead",
    "shell_hold",
    "fake_outage",
    "false_shortage",
]
ValidatorFaultMode = Literal[
    "crash",
    "pause",
    "partition",
    "split",
    "wipe",
    "rollback",
    "equivocate",
    "withhold",
    "censor",
    "delay",
    "forge",
    "corrupt_tags",
]
Phase = Literal["collect", "propose", "notarize", "finalize", "announce"]


class _Event(msgspec.Struct, frozen=True, kw_only=True, tag_field="type", forbid_unknown_fields=True):
    """Has exactly one trigger and at most one duration; without a duration it lasts until the run ends."""

    at_minute: NonNegative | None = None
    at_solve: Ordinal | None = None
    at_round: Ordinal | None = None
    duration_minutes: Positive | None = None
    duration_seconds: Positive | None = None

    def __post_init__(self) -> None:
        has_minute = self.at_minute is not None
        if has_minute == (self.at_solve is not None) or has_minute == (self.at_round is not None):
            raise ValueError("an event needs one trigger: `at_minute`, or both `at_solve` and `at_round`")
        if self.duration_minutes is not None and self.duration_seconds is not None:
            raise ValueError("`duration_minutes` and `duration_seconds` exclude each other")

    @property
    def type_name(self) -> str:
        """The value of the `type` key, such as "load_step"."""
        return str(self.__struct_config__.tag)


class LoadStep(_Event, frozen=True, tag="load_step"):
    sites: SiteIds
    market: Market
    delta_kw: Annotated[float, Meta(ge=-MAX_POWER_KW, le=MAX_POWER_KW)]


class DeviceOutage(_Event, frozen=True, tag="device_outage"):
    sites: SiteIds
    device_type: Name


class SiteSilent(_Event, frozen=True, tag="site_silent"):
    sites: SiteIds


class SiteSlow(_Event, frozen=True, tag="site_slow"):
    sites: SiteIds
    delay_ms: NonNegative
    probability: Fraction = 1.0


class SiteAttack(_Event, frozen=True, tag="site_attack"):
    sites: SiteIds
    mode: AttackMode
    magnitude: Number = 1.0


class ValidatorFault(_Event, frozen=True, tag="validator_fault"):
    """Hits the listed `validators`, or `count` of them: the current leader and the next ones in order."""

    mode: ValidatorFaultMode
    validators: Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(min_length=1)] | None = None
    count: Ordinal | None = None
    # `count` skips this many leaders first.
    leader_offset: Annotated[int, Meta(ge=0)] | None = None
    sites: tuple[Name, ...] = ()
    # Each validator fails only when it leads a round and reaches this phase.
    phase: Phase | None = None
    # The fault ends with this many solves.
    duration_solves: Ordinal | None = None
    # With `at_minute`: the fault starts in this round of the next solve, whose number need not be known.
    next_solve_round: Ordinal | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if (self.validators is None) == (self.count is None):
            raise ValueError("a validator fault needs exactly one of `validators` and `count`")
        if self.mode == "censor" and not self.sites:
            raise ValueError('`mode` = "censor" needs `sites`')
        if self.leader_offset is not None and self.count is None:
            raise ValueError("`leader_offset` needs `count`")
        if self.next_solve_round is not None and self.at_minute is None:
            raise ValueError("`next_solve_round` needs `at_minute`")
        if self.phase is not None and self.mode not in ("crash", "pause", "wipe", "rollback"):
            raise ValueError('`phase` needs `mode` = "crash", "pause", "wipe" or "rollback"')
        if self.duration_solves is not None and (self.duration_minutes or self.duration_seconds):
            raise ValueError("`duration_solves` excludes `duration_minutes` and `duration_seconds`")


Event = LoadStep | DeviceOutage | SiteSilent | SiteSlow | SiteAttack | ValidatorFault
