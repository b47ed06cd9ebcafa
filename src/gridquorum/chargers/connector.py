"""What is known of one charger and its connectors. It has no clock, socket or file."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from gridquorum.chargers.config import ChargerConfig
from gridquorum.chargers.samples import Sample
from gridquorum.chargers.transactions import Transaction
from gridquorum.protocol.units import HOUR_MS

# A high voltage raises the power at a current limit, and a charger's own electronics draw some.
MAX_POWER_PER_LIMIT: Final = 1.1
POWER_TOLERANCE_KW: Final = 0.5
# A vehicle that stays this far below a steady limit can take no more.
VEHICLE_POWER_PER_LIMIT: Final = 0.8
# An older sample is from the charger's queue, and says nothing of the present power.
MAX_SAMPLE_AGE_MS: Final = 120_000
# Over a shorter time, a register's resolution would show as power.
MIN_REGISTER_SPAN_MS: Final = 5000
MAX_PAST_LIMIT_COUNT: Final = 256


class Limit(NamedTuple):
    power_kw: float
    expiry_ms: int


@dataclass(eq=False)
class Session:
    """A transaction, with what the agent has learned of it since it started."""

    transaction: Transaction
    # The fleet's share for it, and the part of that which it may have now. None leaves it at the fallback.
    target_kw: float | None = None
    granted_kw: float | None = None
    # The latest that the charger has accepted, and one to which it has not answered.
    accepted: Limit | None = None
    unconfirmed: Limit | None = None
    # Whether an earlier run of the agent may have set a limit that is still in force.
    is_restored: bool = False
    # The time at which each earlier limit was replaced, and its power.
    past_limits: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=MAX_PAST_LIMIT_COUNT))
    # The latest sample with a register, and the one from which the next power is derived.
    register: Sample | None = None
    span_start: Sample | None = None
    measured_kw: float | None = None
    # The most that the vehicle takes, once it has stayed below its limit, and that limit.
    vehicle_kw: float | None = None
    vehicle_limit_kw: float = 0.0
    is_above_limit: bool = False
    # Whether the vehicle takes no power although it may, as when it is full.
    is_declining: bool = False


@dataclass(eq=False)
class Connector:
    charger: "Charger"
    number: int
    max_kw: float
    session: Session | None = None
    status: str = ""
    status_ms: int = 0

    @property
    def name(self) -> str:
        charger = self.charger
        return charger.id if charger.config.connector_count == 1 else f"{charger.id}/{self.number}"

    @property
    def is_disobedient(self) -> bool:
        return self.session is not None and (self.session.is_above_limit or self.charger.refusal is not None)

    def get_limit_kw(self, time_ms: int) -> float:
        """Return the highest limit that may be in force."""
        if (session := self.session) is None:
            return self.charger.fallback_kw
        accepted, unconfirmed = (
            item if item is not None and time_ms < item.expiry_ms else None
            for item in (session.accepted, session.unconfirmed)
        )
        return max(
            self.charger.fallback_kw if accepted is None else accepted.power_kw,
            0.0 if unconfirmed is None else unconfirmed.power_kw,
            session.is_restored * (session.target_kw or 0.0),
        )

    def compute_possible_kw(self, time_ms: int) -> float:
        """Return the power for which the other connectors must leave room."""
        charger, session = self.charger, self.session
        if session is not None and self.is_disobedient:
            return self.max_kw if session.measured_kw is None else session.measured_kw
        if not charger.is_connected:
            # Its profile will expire, and a vehicle may start there unseen.
            return max(self.get_limit_kw(time_ms), charger.fallback_kw)
        return self.get_limit_kw(time_ms) if session is not None or self.status == "Charging" else 0.0

    def record_acceptance(self, session: Session, limit: Limit, time_ms: int) -> None:
        old_kw = self.max_kw if session.accepted is None else self.get_limit_kw(time_ms)
        session.past_limits.append((time_ms, old_kw))
        session.accepted, session.unconfirmed, session.is_restored = limit, None, False

    def record_sample(self, sample: Sample, time_ms: int, settling_ms: int) -> None:
        """A vehicle has `settling_ms` to follow a lower limit."""
        if (session := self.session) is None or sample.time_ms < session.transaction.start_ms - settling_ms:
            return
        power_kw, start_ms = sample.power_kw, sample.time_ms
        if sample.register_wh is not None and sample.time_ms >= (session.register or sample).time_ms:
            if session.transaction.start_wh is None:
                session.transaction.start_wh = sample.register_wh
            session.register, first = sample, session.span_start or sample
            span_ms = sample.time_ms - first.time_ms
            if first is sample or span_ms >= MIN_REGISTER_SPAN_MS:
                session.span_start = sample
            if power_kw is None and span_ms >= MIN_REGISTER_SPAN_MS:
                energy_kwh = max(sample.register_wh - (first.register_wh or 0.0), 0.0) / 1000
                power_kw, start_ms = energy_kwh * HOUR_MS / span_ms, first.time_ms
        if power_kw is None or time_ms - sample.time_ms > MAX_SAMPLE_AGE_MS:
            return
        # No connector delivers more, so a wrong unit or register cannot take the whole fleet's power.
        session.measured_kw = min(power_kw, MAX_POWER_PER_LIMIT * self.max_kw)
        recent_kw = [kw for end_ms, kw in session.past_limits if end_ms > start_ms - settling_ms]
        limit_kw = max([self.get_limit_kw(time_ms), *recent_kw])
        is_above_limit = power_kw > MAX_POWER_PER_LIMIT * limit_kw + POWER_TOLERANCE_KW
        session.is_above_limit = is_above_limit and session.accepted is not None
        is_steady = start_ms - settling_ms > session.transaction.start_ms and all(
            kw > limit_kw - POWER_TOLERANCE_KW for kw in [self.get_limit_kw(time_ms), *recent_kw]
        )
        # A vehicle with fewer phases takes a fixed part of any limit, so a lower limit shows nothing new.
        is_comparable = is_steady and limit_kw > session.vehicle_limit_kw - POWER_TOLERANCE_KW
        is_limited = is_comparable and POWER_TOLERANCE_KW < power_kw < VEHICLE_POWER_PER_LIMIT * limit_kw
        is_changed = abs(session.measured_kw - (session.vehicle_kw or 0.0)) > POWER_TOLERANCE_KW
        if is_changed and (is_limited or power_kw > (session.vehicle_kw or math.inf)):
            session.vehicle_kw, session.vehicle_limit_kw = session.measured_kw, limit_kw

    def record_status(self, status: str, status_ms: int, time_ms: int) -> None:
        self.status, self.status_ms = status, status_ms
        if (session := self.session) is None:
            return
        if status == "Available":
            # The charger has lost the transaction in a restart, or its StopTransaction is still queued.
            if status_ms >= session.transaction.start_ms:
                self.session = None
            return
        # Some chargers blame the vehicle for a pause that their limit has caused.
        is_full = status == "SuspendedEV" and (session.is_declining or self.get_limit_kw(time_ms) > 0)
        session.is_declining = is_full or status in ("Finishing", "Faulted", "Unavailable")
        if status != "Charging":
            session.measured_kw, session.is_above_limit = None, False


@dataclass(eq=False)
class Charger:
    id: str
    config: ChargerConfig
    # The limit of each connector that has no profile of its own.
    fallback_kw: float
    # None while it is connected.
    disconnected_ms: int | None
    connectors: list[Connector] = field(default_factory=list)
    # Why its latest connection was refused, and why its latest profile was not accepted.
    connection_error: str | None = None
    refusal: str | None = None

    @property
    def is_connected(self) -> bool:
        return self.disconnected_ms is None

    def find_connector(self, number: int) -> Connector | None:
        return self.connectors[number - 1] if 1 <= number <= len(self.connectors) else None
