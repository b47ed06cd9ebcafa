"""Runs the market's own trading, metering and settlement rules on a district of one site."""

from collections import deque
from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec import structs

from gridquorum.audit.statement.collection import Records, Trade
from gridquorum.market.cases import Cases
from gridquorum.market.delivery import NO_DELIVERY, Span, Usage, add_span, settle_usage
from gridquorum.market.positions import Position, trade_plan
from gridquorum.market.schedule import Plan
from gridquorum.market.settlement import SettlementInput, create_empty_position, create_funds, settle_interval
from gridquorum.market.topology import Topology
from gridquorum.protocol.bills import Bill, LineKind
from gridquorum.protocol.encoding import decode_vector32, decode_vector64
from gridquorum.protocol.members import Members
from gridquorum.protocol.payloads import REGISTER_MODULUS, Reading

# The other kinds depend on other sites' meters, so only an audit recomputes them.
RECOMPUTED_KINDS: Final = (LineKind.TRADE, LineKind.DEVIATION, LineKind.DEVIATION_ADDER, LineKind.CORRECTION)


def recompute_bills(members: Members, site: int, records: Records) -> Iterator[Bill]:
    """Yield one bill for each of `records.intervals`. One that precedes the period may lack its readings."""
    single_site = structs.replace(members.genesis, sites=(members.sites[site],), feeders=())
    topology = Topology(Members(single_site), quorum=1)
    funds, trades = create_funds(topology), deque(records.trades)
    positions: dict[int, Position] = {}
    usage, base, base_service_count = Usage(), None, 0
    for index, (_, summary, bill, readings) in enumerate(records.intervals):
        while trades and trades[0].summary.first_interval <= bill.interval:
            trade = trades.popleft()
            positions = trade_plan(topology, positions, _create_plan(trade), trade.binding_interval)
        for service_count, reading in readings:
            if service_count != base_service_count:
                base, base_service_count = None, service_count
            if base is not None and reading.time_ms > base.time_ms:
                usage = add_span(usage, _create_span(base, reading))
            if base is None or reading.time_ms > base.time_ms:
                base = reading
        planned = positions.pop(bill.interval, None)
        position = planned or create_empty_position(topology, summary.prices_micros_per_kwh)
        scheduled_w = position.power_w[0].tolist()
        usage, delivery = settle_usage(usage, bill.interval, scheduled_w, position.prices_micros_per_kwh)
        if bill.interval >= members.final_intervals.get(site, bill.interval + 1):
            usage, delivery = Usage(), NO_DELIVERY
        elif index == 0 and summary.previous_height and members.has_leaf(site, summary.previous_height):
            usage = Usage(usage.spans)  # This bill is exact, although its first reading was not read.
        inputs = SettlementInput(
            interval=bill.interval,
            position=position,
            deliveries=[delivery],
            expected_losses_wh=(),
            undecided_feeders=(),
            cases=Cases({}, {}),
            previous_height=0,
            penalties_micros={},
        )
        recomputed = settle_interval(topology, funds, inputs)[2][0]
        lines = tuple(line for line in recomputed.lines if line.kind in RECOMPUTED_KINDS)
        yield structs.replace(recomputed, site=site, lines=lines)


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


def _create_span(base: Reading, reading: Reading) -> Span:
    pairs = zip(base.registers_wh, reading.registers_wh, strict=True)
    return Span(base.time_ms, reading.time_ms, tuple((new - old) % REGISTER_MODULUS for old, new in pairs))
