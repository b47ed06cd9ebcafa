"""Recomputes the amounts of a site's own lines and of its shares, by the market's own rules."""

from collections.abc import Sequence
from itertools import product
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.audit.statement.energy import DayEnergy
from gridquorum.audit.statement.records import BilledDay, BilledInterval
from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.membership.terms import get_billed_parameters
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.charges import OWN_KINDS, compute_own_lines
from gridquorum.market.settlement.deviations import create_terms
from gridquorum.market.settlement.interval_terms import freeze_limit
from gridquorum.market.settlement.overruns import (
    charge_overruns,
    charge_unmetered_room,
    find_unbilled_joiners,
    find_unmetered_sites,
)
from gridquorum.market.settlement.positions import Position, create_empty_position
from gridquorum.protocol.bills import Line, LineKind
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

LineKey = tuple[LineKind, int | None]
Amounts = dict[LineKey, int]

TRADE_KEYS: Final = tuple((LineKind.TRADE, market) for market in range(MARKET_COUNT))
# The provisional lines that depend on the energy. The final run charges them again, and keeps all others.
_REPLACED_KEYS: Final = frozenset(
    (
        *product(OWN_KINDS, range(MARKET_COUNT)),
        (LineKind.FAILED_SOLVE, None),
        (LineKind.WITHDRAWN_SUPPLY, None),
    )
)


def sum_lines(lines: Sequence[Line]) -> Amounts:
    amounts: Amounts = {}
    for line in lines:
        amounts[line.kind, line.market] = amounts.get((line.kind, line.market), 0) + line.amount_micros
    return amounts


def compute_own_amounts(
    interval: BilledInterval,
    position: Position,
    has_row: bool,
    parameters: MarketParameters,
    net_wh: Sequence[int],
    is_blackout: bool,
) -> Amounts:
    """`position` has only the site. The result has every own line but the trades, even of amount 0."""
    prices, reference_prices = (
        np.array([position.prices_micros_per_kwh]),
        interval.summary.reference_prices_micros_per_kwh,
    )
    adder, has_shared_limit = (
        parameters.metering.deviation_adder_micros_per_kwh,
        parameters.shared_limit.is_set,
    )
    terms = create_terms(position, prices, np.array([has_row]), adder, reference_prices, has_shared_limit)
    postings = compute_own_lines(terms, np.array([net_wh]), np.array([is_blackout]))
    return {(kind, market): int(amounts_micros[0]) for kind, market, amounts_micros in postings}


def create_billed_position(interval: BilledInterval) -> Position:
    """Return the site's row and terms as its provisional bill states them, without the trades."""
    _, summary, bill = interval
    return replace(
        create_empty_position(1, (bill.feeder_prices or summary).prices_micros_per_kwh),
        packed_power_w=pack_array(np.array([bill.scheduled_w], np.int64)),
        cut_sites=tuple((0,) * (market in bill.cut_markets) for market in range(MARKET_COUNT)),
    )


def get_parameters(members: Members, interval: BilledInterval) -> MarketParameters:
    return get_billed_parameters(members, interval.height, interval.bill.interval)


def finalize_interval(members: Members, interval: BilledInterval, day: BilledDay) -> BilledInterval:
    """Return a provisional bill as its final `day` has it: with that energy, and the own lines for that."""
    bill, final, parameters = interval.bill, day.bill, get_parameters(members, interval)
    index = bill.interval - final.first_interval
    net_wh = tuple(item.metered_wh[index] for item in final.energies) or (0,) * MARKET_COUNT
    is_blackout = bill.interval in final.blackout_intervals
    amounts = compute_own_amounts(
        interval, create_billed_position(interval), bill.has_row, parameters, net_wh, is_blackout
    )
    lines = [line for line in bill.lines if (line.kind, line.market) not in _REPLACED_KEYS]
    lines += (Line(*key, amount_micros) for key, amount_micros in amounts.items() if amount_micros)
    bill = replace(
        bill,
        metered_wh=net_wh,
        is_estimated=any(item.qualities[index] > Quality.MEASURED for item in final.energies),
        lines=tuple(sorted(lines, key=lambda line: line.kind)),
        is_blackout=is_blackout,
    )
    return BilledInterval(day.height, replace(interval.summary, is_provisional=False), bill)


def compute_limit_amounts(
    members: Members, day: BilledDay, own: DayEnergy, intervals: Sequence[BilledInterval]
) -> Amounts:
    """Return the lines of a shared limit. `intervals` are the day's, with their provisional heights."""
    if members.shared_limit_site is None or not intervals:
        return {}
    energy, site = day.bill.energies[ELECTRICITY], day.bill.site
    overrun_prices = {item.interval: item.price_micros_per_kwh for item in day.day.summary.overruns}
    indexes = [item.bill.interval - day.bill.first_interval for item in intervals]
    metered_w, qualities = (
        QWH_PER_WH * np.array(energy.metered_wh)[indexes],
        np.array(list(energy.qualities))[indexes],
    )
    rows_w, has_row, prices, surcharges = np.array(
        [
            (
                bill.scheduled_w[ELECTRICITY],
                bill.has_row,
                summary.prices_micros_per_kwh[ELECTRICITY],
                overrun_prices.get(bill.interval, 0),
            )
            for _, summary, bill in intervals
        ],
        np.int64,
    ).T
    connections = _list_connections(members, site, [item.bill.interval for item in intervals])
    is_unmetered = find_unmetered_sites(qualities, connections[:, 2])
    if own.is_lost is not None:
        ends_ms = (
            item.end_ms for item in day.bill.meters if item.start_ms == members.metering_starts_ms.get(site)
        )
        has_joined = INTERVAL_MS * (day.bill.first_interval + np.array(indexes)) < max(ends_ms, default=0)
        is_unmetered &= ~find_unbilled_joiners(has_joined, own.is_lost[indexes, ELECTRICITY], rows_w)
    unmetered_micros = charge_unmetered_room(connections[:, :2], metered_w, prices)
    return {
        (LineKind.OVERRUN, ELECTRICITY): int(charge_overruns(metered_w - rows_w, surcharges) @ has_row),
        (LineKind.UNMETERED, ELECTRICITY): int((unmetered_micros * is_unmetered) @ has_row),
    }


def _list_connections(members: Members, site: int, intervals: Sequence[int]) -> Int64Array:
    """Return for each of the sorted `intervals` the site's row of `LimitTerms.connections`."""
    changed_intervals, rows = {item.time_ms // INTERVAL_MS for item in members.changes}, list[Int64Array]()
    for interval in intervals:
        is_due = not rows or interval in changed_intervals
        limit = freeze_limit(members, interval) if is_due else None
        rows.append(read_rows(limit.connections, np.array([site]))[0] if limit else rows[-1])
    return np.array(rows)


def compute_day_amounts(day: BilledDay, energy: DayEnergy) -> Amounts:
    """Return what the day has beyond its intervals: the late energy, and the shares of the pools."""
    summary, weights_wh = day.day.summary, energy.weights_wh.tolist()
    late_micros = compute_values(QWH_PER_WH * energy.late_wh, energy.late_prices).tolist()
    amounts: Amounts = {
        (LineKind.RENT, None): summary.rent_pool.compute_share_micros(sum(weights_wh)),
        (LineKind.BALANCING, None): summary.balancing_pool.compute_share_micros(sum(weights_wh)),
    }
    for market, item in enumerate(day.bill.energies):
        amounts |= {
            (kind, market): 0 for kind in (LineKind.DEVIATION, LineKind.DEVIATION_ADDER, LineKind.MISSED_ROW)
        }
        amounts[LineKind.CORRECTION, market] = late_micros[market]
        amounts[LineKind.FEEDER_LOSS, market] = sum(
            pool.compute_share_micros(weights_wh[market]) for pool in item.loss_pools
        )
    return amounts
