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


def grant_limits(
    connectors: Mapping[str, Connector],
    targets_kw: Mapping[str, float],
    max_kw: float,
    minimum_kw: float,
    time_ms: int,
    expiry_ms: int,
) -> None:
    """Set each connected session's `granted`. The targets are in order of priority.

    A limit rises only once the charger that yields the power has accepted its lower one.
    """
    sessions = {
        connector: session
        for name in targets_kw
        if (session := (connector := connectors[name]).session) and connector.charger.is_connected
    }
    possible_kw = {item: item.compute_possible_kw(time_ms) for item in connectors.values()}
    max_kw += ROUNDING_KW * len(sessions)
    free_kw = max_kw - sum(possible_kw.values())
    # A charger that does not obey needs its room whatever its limit.
    floors_kw = {item: possible_kw[item] * item.is_disobedient for item in sessions}
    available_kw = free_kw + sum(possible_kw[item] - floors_kw[item] for item in sessions)
    powers_kw = dict.fromkeys(sessions, 0.0)
    for connector, requested_kw in _list_requests(sessions, targets_kw, minimum_kw, time_ms):
        held_kw = max(powers_kw[connector], floors_kw[connector])
        power_kw = min(requested_kw, held_kw + max(available_kw, 0.0), max_kw)
        if power_kw > powers_kw[connector] and power_kw >= min(minimum_kw, connector.max_kw):
            powers_kw[connector] = power_kw
            available_kw -= max(power_kw - held_kw, 0.0)
    # The sum of the permanent fallbacks keeps the fleet's limit, and that of the present ones an override.
    permanent_kw = {item: item.charger.fallback_kw for item in sessions}
    present_kw = {item: min(item.get_fallback_kw(time_ms), permanent_kw[item]) for item in sessions}
    rises = [(kw, _find_earliest_rise_ms(kw, time_ms, expiry_ms)) for kw in (permanent_kw, present_kw)]
    for connector, session in sessions.items():
        power_kw = powers_kw[connector]
        if (increase_kw := max(power_kw - possible_kw[connector], 0.0)) <= max(free_kw, 0.0):
            free_kw -= increase_kw
        else:
            power_kw = min(connector.get_limit_kw(time_ms), possible_kw[connector])
        # While the sum may exceed `max_kw`, renewing a limit that is not in force would be a rise.
        if free_kw < -ROUNDING_KW and not connector.is_disobedient:
            room_kw = possible_kw[connector] + free_kw
            room_kw *= room_kw >= min(minimum_kw, connector.max_kw)
            power_kw = min(power_kw, max(connector.get_lowest_limit_kw(time_ms), room_kw))
        rises_ms = (rise_ms for fallbacks_kw, rise_ms in rises if power_kw > fallbacks_kw[connector])
        session.granted = Limit(power_kw, min(rises_ms, default=expiry_ms))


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


def _find_earliest_rise_ms(fallbacks_kw: Mapping[Connector, float], time_ms: int, expiry_ms: int) -> int:
    """Return when the first limit below its entry in `fallbacks_kw` expires, and at most `expiry_ms`.

    No limit above its fallback outlives that, so the sum also holds if the agent stops during a renewal.
    """
    expiries_ms = (
        limit.expiry_ms
        for connector, fallback_kw in fallbacks_kw.items()
        if connector.session and (limit := connector.session.accepted) and not connector.is_disobedient
        if limit.power_kw < fallback_kw and limit.expiry_ms > time_ms
    )
    return min(expiry_ms, min(expiries_ms, default=expiry_ms))
