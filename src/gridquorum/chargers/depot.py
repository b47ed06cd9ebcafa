"""All chargers of a fleet: their transactions, the limits that they may have, and their problems."""

import logging
import math
from collections.abc import Callable, Mapping
from typing import Final, NamedTuple

from gridquorum.chargers import allocation
from gridquorum.chargers.allocation import ROUNDING_KW
from gridquorum.chargers.config import MIN_CURRENT_A, OcppConfig, TagConfig
from gridquorum.chargers.connector import Charger, Connector, Limit, Session
from gridquorum.chargers.samples import MAX_METER_VALUE, Sample, read_time_ms
from gridquorum.chargers.transactions import DefaultProfile, Transaction, TransactionStore
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.errors import InputError

MAX_NAMED_CHARGER_COUNT: Final = 5
MAX_TEXT_LENGTH: Final = 64
MAX_REFUSED_CALL_COUNT: Final = 3

_logger: Final = logging.getLogger(__name__)


class FleetLimits(NamedTuple):
    max_kw: float
    charger_kw: float
    min_charging_kw: float
    # The most that the whole site may draw while the agent is gone.
    site_kw: float = math.inf


class Depot:
    """Set `on_change` to learn when a session or the room for limits may have changed."""

    def __init__(
        self, config: OcppConfig, limits: FleetLimits, store: TransactionStore, get_time_ms: Callable[[], int]
    ) -> None:
        self.config, self.get_time_ms, self._limits, self._store = config, get_time_ms, limits, store
        self.on_change: Callable[[], object] = lambda: None
        self.timeout_ms = round(1000 * config.timeout_s)
        self.chargers = _create_chargers(config, limits, get_time_ms())
        self.connectors = {
            item.name: item for charger in self.chargers.values() for item in charger.connectors
        }
        self._tags = {tag.upper(): item for tag, item in config.tags.items()}
        for charger in self.chargers.values():
            charger.default_profile = profile = store.default_profiles.setdefault(
                charger.id, DefaultProfile()
            )
            profile.is_cleared = profile.is_cleared or None  # A failed request is repeated in each run.
        for name, transaction in store.transactions.items():
            if name in self.connectors:
                connector, limit_kw = self.connectors[name], transaction.limit_kw
                expiry_ms = get_time_ms() + 1000 * config.profile_lifetime_s
                limit = Limit(connector.max_kw if limit_kw is None else limit_kw, expiry_ms)
                connector.session = Session(transaction, unconfirmed=limit, is_limit_uncertain=True)

    def find_tag(self, id_tag: str) -> TagConfig | None:
        return self._tags.get(id_tag.upper(), self.config.default_tag)

    def is_unreachable(self, charger: Charger) -> bool:
        lost_ms = charger.disconnected_ms
        return lost_ms is not None and self.get_time_ms() - lost_ms > self.timeout_ms

    async def start_transaction(
        self, connector: Connector | None, id_tag: str, meter_start: int, timestamp: str
    ) -> int:
        """Return its id once that is durable. A repeated message gets the same id."""
        time_ms, start_wh = self.get_time_ms(), meter_start if 0 <= meter_start < MAX_METER_VALUE else None
        id_tag, timestamp = (
            item[:MAX_TEXT_LENGTH].encode(errors="replace").decode() for item in (id_tag, timestamp)
        )
        old = connector.session.transaction if connector and connector.session else None
        if old and (old.id_tag, old.timestamp) == (id_tag, timestamp) and start_wh in (None, old.start_wh):
            await self._store.save_changes()
            return old.id
        transaction_id, start_ms = self._store.allocate_id(time_ms), read_time_ms(timestamp, time_ms)
        if connector is not None and self.find_tag(id_tag) is not None:
            # A charger reports its present status before it sends its queue.
            has_ended = connector.status == "Available" and start_ms < connector.status_ms - self.timeout_ms
            if not has_ended:
                connector.session = Session(
                    Transaction(transaction_id, id_tag, start_ms, start_wh, timestamp, limit_kw=0.0)
                )
                _logger.info("%s: transaction %d of %r has started", connector.name, transaction_id, id_tag)
        await self._save_transactions()
        return transaction_id

    async def stop_transaction(self, charger: Charger, transaction_id: int) -> None:
        if transaction_id > 0:
            charger.stopped_ids.append(transaction_id)
        for connector in charger.connectors:
            if connector.session is not None and connector.session.transaction.id == transaction_id:
                connector.session = None
                _logger.info("%s: transaction %d has stopped", connector.name, transaction_id)
        await self._save_transactions()

    async def record_status(self, connector: Connector, status: str, timestamp: str | None) -> None:
        time_ms, session = self.get_time_ms(), connector.session
        connector.record_status(status, read_time_ms(timestamp, time_ms), time_ms)
        self.on_change()
        if connector.session is not session:
            await self._save_transactions()

    async def record_samples(
        self, connector: Connector, transaction_id: int | None, samples: list[Sample]
    ) -> None:
        """A transaction that the agent does not know is adopted while its connector is charging.

        Some chargers send a placeholder as the id, so such a sample's time decides whether it is used.
        """
        time_ms, session = self.get_time_ms(), connector.session
        if transaction_id in connector.charger.stopped_ids:
            return
        is_adopted = session is None and (transaction_id or 0) > 0 and connector.status == "Charging"
        if is_adopted and transaction_id is not None:
            connector.session = session = Session(Transaction(transaction_id, "", time_ms, None))
        if session is None:
            return
        if transaction_id not in (None, session.transaction.id):
            samples = [item for item in samples if item.time_ms > session.transaction.start_ms]
        if samples:
            session.clock.add_message(max(item.time_ms for item in samples), time_ms)
        was_above_limit = session.is_above_limit
        for sample in samples:
            connector.record_sample(sample, time_ms, self.timeout_ms)
        if is_adopted:
            await self._save_transactions()
        elif was_above_limit or connector.is_disobedient:
            self.on_change()

    def grant_limits(self, targets_kw: Mapping[str, float], max_kw: float) -> None:
        """Grant the targets, in their order, as far as `max_kw` and the fleet's own are certain to hold."""
        time_ms, period_ms = self.get_time_ms(), self.config.profile_lifetime_s // 2 * 1000
        # Profiles expire together. A mix of them and of fallbacks could exceed the fleet's limit.
        expiry_ms = (time_ms // period_ms + 2) * period_ms
        max_kw, minimum_kw = min(max_kw, self._limits.max_kw), self._limits.min_charging_kw
        allocation.grant_limits(self.connectors, targets_kw, max_kw, minimum_kw, time_ms, expiry_ms)

    def limit_fallbacks(self, limit: Limit | None) -> None:
        """Until `limit` expires, the fallbacks sum to at most its power."""
        chargers, max_kw = self.chargers.values(), limit.power_kw if limit else math.inf
        time_ms, minimum_kw = self.get_time_ms(), self._limits.min_charging_kw
        fallbacks_kw = allocation.fit_fallbacks(chargers, max_kw, minimum_kw)
        # An unreachable charger keeps the fallback that it has, so the others share the rest.
        unreachable = {item for item in chargers if self.is_unreachable(item)}
        max_kw -= sum(item.get_fallback_kw(time_ms) for charger in unreachable for item in charger.connectors)
        reachable = [item for item in chargers if item not in unreachable]
        fallbacks_kw |= allocation.fit_fallbacks(reachable, max(max_kw, 0.0), minimum_kw)
        for charger in chargers:
            power_kw, charger.temporary_fallback = fallbacks_kw[charger.id], None
            if limit is not None and power_kw < charger.fallback_kw:
                charger.temporary_fallback = Limit(power_kw, limit.expiry_ms)

    def compute_reserved_kw(self) -> float:
        """Return the room that is kept for unreachable chargers at which no vehicle is known."""
        return sum(
            item.get_fallback_kw(self.get_time_ms())
            for item in self.connectors.values()
            if item.session is None and self.is_unreachable(item.charger)
        )

    def compute_later_reserved_kw(self) -> float:
        """Return by how much the room for unreachable chargers, vacant or not, grows after an override."""
        time_ms = self.get_time_ms()
        return sum(
            max(item.charger.fallback_kw - item.compute_possible_kw(time_ms), 0.0)
            for item in self.connectors.values()
            if self.is_unreachable(item.charger)
        )

    async def save_sessions(self) -> None:
        """Save the limits, the default profiles and what is known of the vehicles, for the next run."""
        time_ms = self.get_time_ms()
        for connector in self.connectors.values():
            if connector.session is not None:
                connector.session.transaction.limit_kw = connector.get_limit_kw(time_ms)
        await self._store.save_changes()

    def list_problems(self) -> list[Problem]:
        unreachable = [
            charger.id + (f" ({charger.connection_error})" if charger.connection_error else "")
            for charger in self.chargers.values()
            if self.is_unreachable(charger)
        ]
        disobedient = [
            f"{item.id} {refusal}"
            for item in self.chargers.values()
            if (refusal := item.refusal or item.fallback_refusal)
        ]
        disobedient += [
            f"{name} draws {session.measured_kw:.1f} kW at a limit of {session.accepted.power_kw:.1f} kW"
            for name, item in self.connectors.items()
            if (session := item.session) and session.is_above_limit and session.accepted
        ]
        disobedient += [
            f"{item.id} sends only malformed {action} calls"
            for item in self.chargers.values()
            for action, count in item.refused_call_counts.items()
            if count >= MAX_REFUSED_CALL_COUNT
        ]
        problems = []
        if unreachable:
            problems.append(
                Problem(ProblemCode.CHARGER_UNREACHABLE, f"no link to {_join_items(unreachable)}")
            )
        if disobedient:
            problems.append(Problem(ProblemCode.CHARGER_UNCONTROLLED, _join_items(disobedient)))
        return problems

    def list_warnings(self) -> list[str]:
        names = [name for name, item in self.connectors.items() if item.status == "Faulted"]
        warnings = [f"these chargers report a fault: {_join_items(names)}"] if names else []
        if ids := [item.id for item in self.chargers.values() if item.default_profile.is_cleared is False]:
            warnings.append(
                "these chargers do not accept ClearChargingProfile, so an earlier default profile may "
                f"outrank their fallback: {_join_items(ids)}"
            )
        return warnings

    async def _save_transactions(self) -> None:
        self._store.transactions.clear()
        self._store.transactions |= {
            name: item.session.transaction for name, item in self.connectors.items() if item.session
        }
        self.on_change()
        await self._store.save_changes()


def _join_items(items: list[str]) -> str:
    hidden_count = len(items) - MAX_NAMED_CHARGER_COUNT
    return ", ".join(items[:MAX_NAMED_CHARGER_COUNT]) + f" and {hidden_count} more" * (hidden_count > 0)


def _create_chargers(config: OcppConfig, limits: FleetLimits, time_ms: int) -> dict[str, Charger]:
    """The default fallback is an equal share of what the stated ones leave of the fleet's `max_kw`.

    If that is below the minimum power, the first chargers get the minimum and the others nothing.
    """
    counts = [(group, len(group.ids) * group.connector_count) for group in config.chargers]
    stated_kw = sum(count * (group.fallback_kw or 0.0) for group, count in counts)
    if (available_kw := limits.max_kw - stated_kw) < -ROUNDING_KW:
        raise InputError(
            f"the connectors' `fallback_kw` add up to {stated_kw:g} kW, above the fleet's `max_kw` = "
            f"{limits.max_kw:g}"
        )
    sharing_count = sum(count for group, count in counts if group.fallback_kw is None)
    share_kw, chargers = max(available_kw / max(sharing_count, 1), limits.min_charging_kw), {}
    for group in config.chargers:
        max_kw, min_kw = group.max_kw or limits.charger_kw, MIN_CURRENT_A * group.kw_per_ampere
        if group.unit == "A" and limits.min_charging_kw < min_kw - ROUNDING_KW:
            raise InputError(
                f"{group.ids[0]} cannot charge below {MIN_CURRENT_A:g} A, so set the fleet's "
                f"`min_charging_kw` to at least {min_kw:g}"
            )
        for charger_id in group.ids:
            if (fallback_kw := group.fallback_kw) is None:
                fallback_kw = min(share_kw, max_kw)
                fallback_kw *= fallback_kw * group.connector_count <= available_kw + ROUNDING_KW
                available_kw -= fallback_kw * group.connector_count
            chargers[charger_id] = charger = Charger(charger_id, group, fallback_kw, time_ms)
            charger.connectors = [
                Connector(charger, index + 1, max_kw) for index in range(group.connector_count)
            ]
    fallbacks_kw = allocation.fit_fallbacks(chargers.values(), limits.site_kw, limits.min_charging_kw)
    for charger in chargers.values():
        charger.fallback_kw = fallbacks_kw[charger.id]
    return chargers
