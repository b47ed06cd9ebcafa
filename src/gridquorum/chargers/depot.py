"""All chargers of a fleet: their transactions, the limits that they may have, and their problems."""

import logging
from collections.abc import Callable, Mapping
from typing import Final, NamedTuple

from gridquorum.chargers.config import MIN_CURRENT_A, OcppConfig, TagConfig
from gridquorum.chargers.connector import Charger, Connector, Session
from gridquorum.chargers.samples import MAX_METER_VALUE, Sample, read_time_ms
from gridquorum.chargers.transactions import Transaction, TransactionStore
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.errors import InputError

MAX_NAMED_CHARGER_COUNT: Final = 5
MAX_TEXT_LENGTH: Final = 64
# The fleet's shares are rounded to a watt each.
ROUNDING_KW: Final = 0.001

_logger: Final = logging.getLogger(__name__)


class FleetLimits(NamedTuple):
    max_kw: float
    charger_kw: float
    min_charging_kw: float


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
        for name, transaction in store.transactions.items():
            if name in self.connectors:
                self.connectors[name].session = Session(transaction, is_restored=True)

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
                    Transaction(transaction_id, id_tag, start_ms, start_wh, timestamp)
                )
                _logger.info("%s: transaction %d of %r has started", connector.name, transaction_id, id_tag)
        await self._save_transactions()
        return transaction_id

    async def stop_transaction(self, charger: Charger, transaction_id: int) -> None:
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
        """A transaction that the agent does not know is adopted while its connector is charging."""
        time_ms, session = self.get_time_ms(), connector.session
        is_adopted = session is None and transaction_id is not None and connector.status == "Charging"
        if is_adopted and transaction_id is not None:
            connector.session = session = Session(Transaction(transaction_id, "", time_ms, None))
        if session is None or transaction_id not in (None, session.transaction.id):
            return
        was_above_limit = session.is_above_limit
        for sample in samples:
            connector.record_sample(sample, time_ms, self.timeout_ms)
        if is_adopted:
            await self._save_transactions()
        elif was_above_limit or connector.is_disobedient:
            self.on_change()

    def grant_limits(self, targets_kw: Mapping[str, float]) -> None:
        """Grant the targets, in their order, as far as the fleet's `max_kw` is certain to hold.

        So a limit rises only once the charger that yields the power has accepted its lower one.
        """
        time_ms, minimum_kw = self.get_time_ms(), self._limits.min_charging_kw
        sessions: dict[Connector, Session] = {}
        for name, target_kw in targets_kw.items():
            connector = self.connectors[name]
            if (session := connector.session) is None or not connector.charger.is_connected:
                if session is not None and session.target_kw is None:
                    session.target_kw = target_kw
            elif not connector.is_disobedient:
                sessions[connector], session.target_kw = session, target_kw
            elif session.granted_kw is None:
                session.granted_kw = connector.charger.fallback_kw
        possible_kw = {item: item.compute_possible_kw(time_ms) for item in self.connectors.values()}
        free_kw = self._limits.max_kw + ROUNDING_KW * len(sessions) - sum(possible_kw.values())
        available_kw = free_kw + sum(possible_kw[item] for item in sessions)
        spare_kw = max(available_kw - sum(targets_kw[item.name] for item in sessions), 0.0)
        for connector, session in sorted(sessions.items(), key=lambda item: item[1].is_declining):
            target_kw = targets_kw[connector.name]
            if session.is_declining:
                # It keeps a small limit, without which it could never resume.
                target_kw = min(MIN_CURRENT_A * connector.charger.config.kw_per_ampere, connector.max_kw)
            elif session.vehicle_kw is not None and target_kw > session.vehicle_kw - ROUNDING_KW:
                # It is to take all that it can, and only a higher limit shows whether that has risen.
                extra_kw = min(connector.max_kw - target_kw, spare_kw)
                target_kw, spare_kw = target_kw + extra_kw, spare_kw - extra_kw
            target_kw = max(target_kw, min(minimum_kw, connector.max_kw) * (target_kw > 0))
            power_kw = target_kw if target_kw <= available_kw else available_kw * (available_kw >= minimum_kw)
            available_kw -= power_kw
            if (increase_kw := max(power_kw - possible_kw[connector], 0.0)) <= max(free_kw, 0.0):
                session.granted_kw, free_kw = power_kw, free_kw - increase_kw
            elif session.granted_kw is not None:
                session.granted_kw = min(session.granted_kw, possible_kw[connector])

    def list_problems(self) -> list[Problem]:
        unreachable = [
            charger.id + (f" ({charger.connection_error})" if charger.connection_error else "")
            for charger in self.chargers.values()
            if self.is_unreachable(charger)
        ]
        disobedient = [f"{item.id} {item.refusal}" for item in self.chargers.values() if item.refusal] + [
            f"{name} draws {session.measured_kw:.1f} kW at a limit of {session.accepted.power_kw:.1f} kW"
            for name, item in self.connectors.items()
            if (session := item.session) and session.is_above_limit and session.accepted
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
        return [f"these chargers report a fault: {_join_items(names)}"] if names else []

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
    return chargers
