"""Runs the market's own trading, metering and settlement rules on a district of one site."""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec import structs

from gridquorum.audit.statement.collection import Records, Trade
from gridquorum.market.credit.cases import Cases
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.usage import add_spans, create_usage, settle_usage
from gridquorum.market.schedule import Plan
from gridquorum.market.settlement.positions import Position, trade_plan
from gridquorum.market.settlement.settlement import (
    LOSS_RATE_MARKETS,
    Delivery,
    SettlementInput,
    compute_share_micros,
    create_empty_position,
    create_funds,
    list_deliveries,
    settle_interval,
)
from gridquorum.protocol.bills import Bill, BillsSummary, Line, LineKind
from gridquorum.protocol.encoding import decode_vector32, decode_vector64
from gridquorum.protocol.members import Members
from gridquorum.protocol.payloads import REGISTER_MODULUS, Reading
from gridquorum.protocol.stored_parameters import store_parameters
from gridquorum.protocol.units import HORIZON, Int64Array

# The other kinds follow from a flag or a case, so only an audit recomputes them.
RECOMPUTED_KINDS: Final = frozenset(LineKind) - {LineKind.HELD, LineKind.RESTITUTION, LineKind.PENALTY}


def recompute_bills(members: Members, site: int, records: Records) -> Iterator[Bill]:
    """Yield one bill for each of `records.intervals`. One that precedes the period may lack its readings."""
    change_heights = [applied.height for applied in members.changes]
    topology, change_count = _isolate_site(members, site), len(change_heights)
    funds, trades = create_funds(topology), deque(records.trades)
    feeder = Topology(members, quorum=1).site_feeders[site]
    positions: dict[int, Position] = {}
    usage, base, base_service_count = create_usage(1, 0), None, 0
    for index, (height, summary, bill, readings) in enumerate(records.intervals):
        if change_count != (change_count := bisect_left(change_heights, height)):
            topology = _isolate_site(members.rewind(height), site)
        if index == 0:
            usage = create_usage(1, bill.interval)
        while trades and trades[0].summary.first_interval <= bill.interval:
            trade = trades.popleft()
            positions = trade_plan(topology, positions, _create_plan(trade), trade.binding_interval)
        for service_count, reading in readings:
            if service_count != base_service_count:
                base, base_service_count = None, service_count
            if base is not None and reading.time_ms > base.time_ms:
                usage = add_spans(usage, _create_span(base, reading))
            if base is None or reading.time_ms > base.time_ms:
                base = reading
        planned = positions.pop(bill.interval, None)
        position = planned or create_empty_position(topology, summary.prices_micros_per_kwh)
        has_left = bill.interval >= members.final_intervals.get(site, bill.interval + 1)
        is_present = bill.interval < members.unmetered_intervals.get(site, bill.interval + 1)
        usage, deliveries = settle_usage(
            usage, bill.interval, position.power_w, position.prices_micros_per_kwh, np.array([is_present])
        )
        (delivery,) = list_deliveries(deliveries)
        if index == 0 and summary.previous_height and members.has_leaf(site, summary.previous_height):
            # This bill is exact, although its first reading was not read.
            usage = structs.replace(create_usage(1, bill.interval + 1), span_batches=usage.span_batches)
        inputs = SettlementInput(
            interval=bill.interval,
            position=position,
            deliveries=[delivery],
            undecided_feeders=(),
            cases=Cases({}, {}),
            previous_height=0,
            penalties_micros={},
        )
        recomputed = settle_interval(topology, funds, inputs)[2][0]
        lines = recomputed.lines
        if has_left:
            # Whether a case still claims the deposit is not known here.
            lines = (Line(LineKind.DEPOSIT, None, bill.deposit_micros - funds.deposits_micros[0]),)
        elif not members.sites[site].is_grid_connection:
            lines += _compute_shares(summary, feeder, delivery)
        funds = structs.replace(funds, deposits_micros=(bill.deposit_micros,))
        yield structs.replace(
            recomputed, site=site, lines=tuple(line for line in lines if line.amount_micros)
        )


def list_recomputed_kinds(records: Records) -> Iterator[frozenset[LineKind]]:
    """Yield for each of `records.intervals` the kinds that depend on this release's rules alone."""
    earlier_trades = (trade for trade in records.trades if trade.height < records.earlier_rules_height)
    traded_end = max((trade.summary.first_interval + HORIZON for trade in earlier_trades), default=0)
    has_earlier_estimate = False
    for interval in records.intervals:
        if interval.height <= records.earlier_rules_height or has_earlier_estimate:
            has_earlier_estimate = interval.bill.is_estimated
            yield frozenset()
        else:
            yield (
                RECOMPUTED_KINDS - {LineKind.TRADE}
                if interval.bill.interval < traded_end
                else RECOMPUTED_KINDS
            )


def _isolate_site(members: Members, site: int) -> Topology:
    stored = store_parameters(members.parameters)
    genesis = structs.replace(
        members.genesis, sites=(members.sites[site],), feeders=(), stored_parameters=stored
    )
    return Topology(Members(genesis), quorum=1)


def _compute_shares(summary: BillsSummary, feeder: int | None, delivery: Delivery) -> tuple[Line, ...]:
    rates: list[tuple[LineKind, int | None, int]] = [
        (LineKind.BALANCING, None, summary.balancing_rate_micros_per_kwh)
    ]
    if feeder is not None:
        pairs = zip(LOSS_RATE_MARKETS, summary.loss_rates_micros_per_kwh[feeder], strict=True)
        rates += [(LineKind.FEEDER_LOSS, market, rate) for market, rate in pairs]
    return tuple(
        Line(kind, market, compute_share_micros(rate, delivery, market)) for kind, market, rate in rates
    )


def _create_plan(trade: Trade) -> Plan:
    summary = trade.summary
    return Plan(
        summary.solve,
        summary.first_interval,
        decode_vector64(summary.prices),
        decode_vector32(summary.shift_w).astype(np.int64),
        decode_vector32(trade.row.power_w)[None],
        np.array([trade.row.round], np.int64),
    )


def _create_span(base: Reading, reading: Reading) -> Int64Array:
    steps_wh = np.subtract(reading.registers_wh, base.registers_wh) % REGISTER_MODULUS
    return np.array([[0, base.time_ms, reading.time_ms, *steps_wh]], np.int64)
