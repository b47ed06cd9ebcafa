"""What is known of one charger and its connectors. It has no clock, socket or file."""

from collections import Counter, deque
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from gridquorum.chargers.clock_offset import ClockOffset
from gridquorum.chargers.config import MIN_CURRENT_A, ChargerConfig
from gridquorum.chargers.power_meter import MeanPower, PowerMeter
from gridquorum.chargers.samples import Sample
from gridquorum.chargers.transactions import DefaultProfile, Transaction

# A high voltage raises the power at a current limit, and a charger's own electronics draw some.
MAX_POWER_PER_LIMIT: Final = 1.1
POWER_TOLERANCE_KW: Final = 0.5
# A vehicle that stays this far below a steady limit can take no more.
VEHICLE_POWER_PER_LIMIT: Final = 0.8
# An older sample is from the charger's queue, and says nothing of the present power.
MAX_SAMPLE_AGE_MS: Final = 120_000
# Below the lowest charging power of 6 A on one phase, and above a charger's auxiliary load.
MAX_IDLE_KW: Final = 1.0
MAX_STOPPED_ID_COUNT: Final = 16
MAX_PAST_LIMIT_COUNT: Final = 256


class Limit(NamedTuple):
    power_kw: float
    expiry_ms: int


@dataclass(eq=False)
class Session:
    """A transaction, with what the agent has learned of it since it started."""

    transaction: Transaction
    # The limit that it may have now. None leaves it at the fallback.
    granted: Limit | None = None
    # The latest that the charger has accepted, and one to which it has not answered.
    accepted: Limit | None = None
    unconfirmed: Limit | None = None
    # From a restart or a lost link until the next acceptance, any lower limit may be in force instead.
    is_limit_uncertain: bool = False
    # The time at which each earlier limit was replaced, and its power.
    past_limits: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=MAX_PAST_LIMIT_COUNT))
    meter: PowerMeter = field(default_factory=PowerMeter)
    clock: ClockOffset = field(default_factory=ClockOffset)
    measured_kw: float | None = None
    # The highest power of the latest samples, as long as all have been far below the limit.
    low_power: MeanPower | None = None
    is_above_limit: bool = False
    # Whether its charger does not obey, and what that draws is too little for the vehicle's need.
    needs_more_power: bool = False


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
    def min_kw(self) -> float:
        """The lowest limit at which every vehicle can charge."""
        return min(MIN_CURRENT_A * self.charger.config.kw_per_ampere, self.max_kw)

    @property
    def is_disobedient(self) -> bool:
        return self.session is not None and (self.session.is_above_limit or self.charger.refusal is not None)

    def get_fallback_kw(self, time_ms: int) -> float:
        """Return the highest limit that may be in force without a TxProfile."""
        if (profile := self.charger.default_profile).is_missing:
            return self.max_kw
        return profile.temporary_kw if time_ms < profile.temporary_expiry_ms else self.charger.fallback_kw

    def get_limit_kw(self, time_ms: int) -> float:
        """Return the highest limit that may be in force."""
        if (session := self.session) is None:
            return self.get_fallback_kw(time_ms)
        accepted, unconfirmed = (
            item if item is not None and time_ms < item.expiry_ms else None
            for item in (session.accepted, session.unconfirmed)
        )
        return max(
            self.get_fallback_kw(time_ms) if accepted is None else accepted.power_kw,
            0.0 if unconfirmed is None else unconfirmed.power_kw,
        )

    def get_lowest_limit_kw(self, time_ms: int) -> float:
        """Return the limit that is certain to raise nothing, also if a lower fallback arrives before it."""
        session, temporary = self.session, self.charger.temporary_fallback
        if session is None or session.is_limit_uncertain:
            return 0.0
        if session.accepted is not None and time_ms < session.accepted.expiry_ms:
            limit_kw = session.accepted.power_kw
        else:
            limit_kw = min(self.get_fallback_kw(time_ms), temporary.power_kw if temporary else self.max_kw)
        return min(limit_kw, session.unconfirmed.power_kw) if session.unconfirmed else limit_kw

    def compute_possible_kw(self, time_ms: int) -> float:
        """Return the power for which the other connectors must leave room."""
        charger, session = self.charger, self.session
        if session is not None and self.is_disobedient:
            measured_kw = self.max_kw if session.measured_kw is None else session.measured_kw
            return max(measured_kw, self.get_limit_kw(time_ms))
        if not charger.is_connected:
            # Its profile will expire, and a vehicle may start there unseen.
            return max(self.get_limit_kw(time_ms), self.get_fallback_kw(time_ms))
        return self.get_limit_kw(time_ms) if session is not None or self.status == "Charging" else 0.0

    def record_acceptance(self, session: Session, limit: Limit, time_ms: int) -> None:
        old_kw = self.max_kw if session.accepted is None else self.get_limit_kw(time_ms)
        session.past_limits.append((time_ms, old_kw))
        session.accepted, session.unconfirmed, session.is_limit_uncertain = limit, None, False

    def record_sample(self, sample: Sample, time_ms: int, settling_ms: int) -> None:
        """A vehicle has `settling_ms` to follow a lower limit."""
        if (session := self.session) is None or sample.time_ms < session.transaction.start_ms - settling_ms:
            return
        present_kw = self.get_limit_kw(time_ms)
        power = session.meter.add_sample(sample, self.max_kw, max(present_kw, self.min_kw))
        if session.transaction.start_wh is None and session.meter.register is not None:
            session.transaction.start_wh = session.meter.register.energy_wh
        if power is None or time_ms - sample.time_ms - session.clock.offset_ms > MAX_SAMPLE_AGE_MS:
            return
        # No connector delivers more, so a wrong unit cannot take the whole fleet's power.
        session.measured_kw = min(power.power_kw, MAX_POWER_PER_LIMIT * self.max_kw)
        settling_start_ms = power.start_ms + session.clock.offset_ms - settling_ms
        limits_kw = [present_kw, *(kw for end_ms, kw in session.past_limits if end_ms > settling_start_ms)]
        is_above_limit = power.power_kw > MAX_POWER_PER_LIMIT * max(limits_kw) + POWER_TOLERANCE_KW
        session.is_above_limit = is_above_limit and session.accepted is not None
        if power.power_kw > MAX_IDLE_KW and (
            self.status in ("", "Charging") or power.start_ms > self.status_ms
        ):
            session.transaction.is_declining = False
        self._raise_vehicle_power(session.transaction, session.measured_kw, max(limits_kw))
        if session.accepted is not None and power.start_ms - settling_ms > session.transaction.start_ms:
            self._lower_vehicle_power(session, power.power_kw, min(limits_kw), sample.time_ms, settling_ms)

    def record_status(self, status: str, status_ms: int, time_ms: int) -> None:
        self.status, self.status_ms = status, status_ms
        if (session := self.session) is None:
            return
        transaction = session.transaction
        if status == "Available":
            # The charger has lost the transaction in a restart, or its StopTransaction is still queued.
            if status_ms >= transaction.start_ms or transaction.is_adopted:
                self.session = None
            return
        if status == "SuspendedEV":
            # Some chargers blame the vehicle for a pause that their limit has caused.
            transaction.is_declining |= self.get_limit_kw(time_ms) > 0
        elif status != "SuspendedEVSE":  # A limit of 0 causes that one, whatever the vehicle would take.
            transaction.is_declining = status in ("Finishing", "Faulted", "Unavailable")
        session.low_power = None
        if status != "Charging":
            session.measured_kw, session.is_above_limit = None, False

    def _raise_vehicle_power(self, transaction: Transaction, power_kw: float, limit_kw: float) -> None:
        if transaction.vehicle_kw is not None and power_kw > transaction.vehicle_kw + POWER_TOLERANCE_KW:
            # If it takes nearly all of its limit, its maximum is unknown again.
            is_limited = power_kw * MAX_POWER_PER_LIMIT < limit_kw
            transaction.vehicle_kw, transaction.vehicle_limit_kw = power_kw if is_limited else None, limit_kw

    def _lower_vehicle_power(
        self, session: Session, power_kw: float, limit_kw: float, sample_ms: int, settling_ms: int
    ) -> None:
        """It takes samples that are all low and span `settling_ms`. `limit_kw` is the lowest recent limit."""
        transaction, expected_kw = session.transaction, limit_kw
        if transaction.vehicle_kw is not None:
            # A vehicle with fewer phases takes a fixed part of any limit, so that part shows nothing new.
            expected_kw = transaction.vehicle_kw * min(limit_kw / transaction.vehicle_limit_kw, 1.0)
        is_low = power_kw <= MAX_IDLE_KW or power_kw < VEHICLE_POWER_PER_LIMIT * expected_kw
        if not is_low or limit_kw < self.min_kw - POWER_TOLERANCE_KW or limit_kw <= MAX_IDLE_KW:
            session.low_power = None
            return
        first = session.low_power or MeanPower(power_kw, sample_ms)
        session.low_power = MeanPower(highest_kw := max(first.power_kw, power_kw), first.start_ms)
        if sample_ms - first.start_ms >= settling_ms:
            session.low_power = MeanPower(power_kw, sample_ms)
            if highest_kw <= MAX_IDLE_KW:
                transaction.is_declining = True
            elif not transaction.is_declining:
                transaction.vehicle_kw, transaction.vehicle_limit_kw = highest_kw, limit_kw


@dataclass(eq=False)
class Charger:
    id: str
    config: ChargerConfig
    # The limit of each connector that has no profile of its own.
    fallback_kw: float
    # None while it is connected.
    disconnected_ms: int | None
    connectors: list[Connector] = field(default_factory=list)
    # Why its latest connection was refused, and why its latest TxProfile and fallback were not accepted.
    connection_error: str | None = None
    refusal: str | None = None
    fallback_refusal: str | None = None
    # A lower fallback, while an override or an outage of the fleet lasts.
    temporary_fallback: Limit | None = None
    default_profile: DefaultProfile = field(default_factory=DefaultProfile)
    # Whether it has sent a meter value of its outlet, so that those of its inlet are not the vehicle's.
    has_outlet_values: bool = False
    # By action: its latest calls in a row that had a malformed field which the agent needs.
    refused_call_counts: Counter[str] = field(default_factory=Counter)
    stopped_ids: deque[int] = field(default_factory=lambda: deque(maxlen=MAX_STOPPED_ID_COUNT))

    @property
    def is_connected(self) -> bool:
        return self.disconnected_ms is None

    def find_connector(self, number: int) -> Connector | None:
        return self.connectors[number - 1] if 1 <= number <= len(self.connectors) else None
