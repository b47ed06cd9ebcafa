"""Turns a fleet's shares into limits whose sum is certain to hold, at present and without the agent."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Final

from gridquorum.chargers.connector import POWER_TOLERANCE_KW, Charger, Connector, Limit, Session

# The fleet's shares are rounded to a watt each.
ROUNDING_KW: Final = 0.001
# Only a limit above a vehicle's known power shows whether that has risen.
TEST_LIMIT_PER_POWER: Final = 1.25
# The vehicles take turns at unused power. In each cycle's last turn, one is tested even without any.
TEST_TURN_MS: Final = 180_000
TURNS_PER_CYCLE: Final = 5
_TRANSACTION_STATUSES: Final = ("Charging", "SuspendedEV", "SuspendedEVSE")


def grant_limits(
    connectors: Mapping[str, Connector],
    targets_kw: Mapping[str, float],
    max_kw: float,
    minimum_kw: float,
    time_ms: int,
    expiry_ms: int,
) -> None:
    """Set each connected session's `granted`, and suspend the fallbacks whose power those limits need.

    The targets are in order of priority. A limit rises only once the charger that yields the power has
    accepted its lower limit, or its suspension.
    """
    sessions = {
        connector: session
        for name in targets_kw
        if (session := (connector := connectors[name]).session) and connector.charger.is_connected
    }
    possible_kw = {item: item.compute_possible_kw(time_ms) for item in connectors.values()}
    suspendable = {item for item in possible_kw if _can_suspend_fallback(item.charger, sessions)}
    floors_kw = {
        item: 0.0 if item in suspendable else _compute_floor_kw(item, item in sessions, time_ms)
        for item in possible_kw
    }
    max_kw += ROUNDING_KW * len(sessions)
    available_kw, powers_kw = max_kw - sum(floors_kw.values()), dict.fromkeys(possible_kw, 0.0)
    for connector, requested_kw in _list_requests(sessions, targets_kw, minimum_kw, time_ms):
        held_kw = max(powers_kw[connector], floors_kw[connector])
        power_kw = min(requested_kw, held_kw + max(available_kw, 0.0), max_kw)
        if power_kw > powers_kw[connector] and power_kw >= min(minimum_kw, connector.max_kw):
            powers_kw[connector] = power_kw
            available_kw -= max(power_kw - held_kw, 0.0)
    unused_kw = {item: max(item.get_fallback_kw(time_ms) - powers_kw[item], 0.0) for item in suspendable}
    if sum(unused_kw.values()) > available_kw + ROUNDING_KW:
        for charger in (item.charger for item in suspendable if unused_kw[item]):
            charger.suspension_end_ms = expiry_ms
    free_kw = max_kw - sum(possible_kw.values())
    for connector in sessions:
        increase_kw = max(powers_kw[connector] - possible_kw[connector], 0.0)
        if increase_kw <= free_kw + ROUNDING_KW or (connector.is_disobedient and not increase_kw):
            free_kw -= increase_kw
            possible_kw[connector] += increase_kw
        else:
            powers_kw[connector] = min(powers_kw[connector], _get_held_kw(connector, time_ms))
    early_expiry_ms = _find_first_excess_ms(possible_kw, max_kw, time_ms, expiry_ms)
    for connector, session in sessions.items():
        is_above_default = powers_kw[connector] > connector.get_default_kw(time_ms)
        session.granted = Limit(powers_kw[connector], early_expiry_ms if is_above_default else expiry_ms)


def _get_held_kw(connector: Connector, time_ms: int) -> float:
    """Return the limit that raises nothing, also if a lower default profile arrives before it."""
    charger, session, limit_kw = connector.charger, connector.session, connector.get_limit_kw(time_ms)
    if session is None or session.accepted or session.unconfirmed:
        return limit_kw
    if time_ms < charger.suspension_end_ms:
        return 0.0
    return min(limit_kw, charger.temporary_fallback.power_kw) if charger.temporary_fallback else limit_kw


def _can_suspend_fallback(charger: Charger, sessions: Mapping[Connector, Session]) -> bool:
    """A vehicle that no TxProfile controls needs the fallback. `sessions` are those that get one."""
    is_ready = charger.is_connected and charger.accepts_suspension and not charger.default_profile.is_missing
    return is_ready and all(
        not item.is_disobedient
        if item in sessions
        else item.session is None and item.status not in _TRANSACTION_STATUSES
        for item in charger.connectors
    )


def _compute_floor_kw(connector: Connector, has_target: bool, time_ms: int) -> float:
    """Return the room that it needs whatever its limit, once any suspension of its fallback has ended."""
    fallback_kw = connector.get_fallback_kw(time_ms) * connector.needs_room_for_arrival
    if has_target and not connector.is_disobedient:
        return fallback_kw
    return max(connector.compute_possible_kw(time_ms), fallback_kw * (not has_target))


def fit_fallbacks(chargers: Iterable[Charger], max_kw: float, minimum_kw: float) -> dict[str, float]:
    """Return by id each charger's `fallback_kw`, scaled down so that all connectors sum to at most `max_kw`.

    Where that is below `minimum_kw`, the first chargers get the minimum and the others nothing.
    """
    chargers = list(chargers)
    total_kw = sum(item.fallback_kw * len(item.connectors) for item in chargers)
    factor, fallbacks_kw = min(max_kw / max(total_kw, ROUNDING_KW), 1.0), {}
    for charger in chargers:
        power_kw = max(factor * charger.fallback_kw, min(minimum_kw, charger.fallback_kw))
        fallbacks_kw[charger.id] = power_kw * (power_kw * len(charger.connectors) <= max_kw + ROUNDING_KW)
        max_kw -= fallbacks_kw[charger.id] * len(charger.connectors)
    return fallbacks_kw


def _list_requests(
    sessions: Mapping[Connector, Session], targets_kw: Mapping[str, float], minimum_kw: float, time_ms: int
) -> list[tuple[Connector, float]]:
    """Return limits in order of priority. A connector's later one replaces its earlier one if it fits."""
    shares, tests, surpluses = [], [], []
    for connector, session in sessions.items():
        target_kw, transaction = targets_kw[connector.name], session.transaction
        if transaction.is_declining:
            tests.append((connector, min(max(connector.min_kw, minimum_kw), connector.max_kw)))
            continue
        if connector.is_disobedient and not session.needs_more_power:
            # Its share is merely what it draws, which is no reason for a higher limit.
            previous_kw = session.granted.power_kw if session.granted else connector.charger.fallback_kw
            target_kw = min(target_kw, previous_kw)
        elif (vehicle_kw := transaction.vehicle_kw) is not None and target_kw > vehicle_kw - ROUNDING_KW:
            test_kw = max(TEST_LIMIT_PER_POWER * vehicle_kw + POWER_TOLERANCE_KW, minimum_kw)
            tests.append((connector, min(test_kw, connector.max_kw)))
            surpluses.append((connector, connector.max_kw))
        shares.append((connector, max(target_kw, min(minimum_kw, connector.max_kw) * (target_kw > 0))))
    # A pulse cannot be lowered, so a larger share makes room for it.
    shares.sort(key=lambda item: item[1] > minimum_kw)
    cycle, turn = divmod(time_ms // TEST_TURN_MS, TURNS_PER_CYCLE)
    # By name, since the order of the targets changes.
    tests = _rotate_requests(sorted(tests, key=lambda item: item[0].name), cycle)
    forced = tests[:1] if turn == TURNS_PER_CYCLE - 1 else []
    return forced + shares + _rotate_requests(tests, turn) + surpluses


def _rotate_requests(
    requests: Sequence[tuple[Connector, float]], count: int
) -> list[tuple[Connector, float]]:
    first_index = count % max(len(requests), 1)
    return [*requests[first_index:], *requests[:first_index]]


def _find_first_excess_ms(
    possible_kw: Mapping[Connector, float], max_kw: float, time_ms: int, expiry_ms: int
) -> int:
    """Return when fallbacks would first raise the sum of `possible_kw` above `max_kw`, or else `expiry_ms`.

    No limit above its default outlives that, so the sum also holds if the agent stops during a renewal.
    """
    max_kw = max(max_kw, sum(possible_kw.values())) + ROUNDING_KW
    times_ms = {ms for item in possible_kw for ms in item.list_expiries_ms() if time_ms < ms < expiry_ms}
    for rise_ms in sorted(times_ms):
        if sum(max(kw, item.compute_possible_kw(rise_ms)) for item, kw in possible_kw.items()) > max_kw:
            return rise_ms
    return expiry_ms
