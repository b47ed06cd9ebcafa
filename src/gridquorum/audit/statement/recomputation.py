"""Runs the market's own trading, metering and settlement rules on a district of one site."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec import structs

from gridquorum.audit.statement.collection import Records
from gridquorum.audit.statement.meter_replay import MeterReplay
from gridquorum.audit.statement.trades import iterate_positions
from gridquorum.market.membership.terms import rewind_parameters
from gridquorum.market.metering.deliveries import create_usage, settle_usage
from gridquorum.market.metering.spike_transfers import settle_transfers
from gridquorum.market.metering.usage import add_spans
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.bills import (
    LineKey,
    compute_energy_lines,
    compute_weights,
)
from gridquorum.market.settlement.deviations import create_terms, record_terms
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import Bill, BillsSummary, Line, LineKind
from gridquorum.protocol.members import Members
from gridquorum.protocol.stored_parameters import store_parameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array

# The other kinds follow from a case or from other sites' data, so only an audit recomputes them.
RECOMPUTED_KINDS: Final = frozenset(LineKind) - {
    LineKind.HELD,
    LineKind.RESTITUTION,
    LineKind.PENALTY,
    LineKind.DEFAULT,
    LineKind.FAILED_SOLVE,
    LineKind.FEEDER_SHORTFALL,
    LineKind.SILENT_PREMIUM,
    LineKind.WITHDRAWN_SUPPLY,
    LineKind.PEAK_CHARGE,
    LineKind.ADJUSTMENT,
}


def recompute_bills(members: Members, site: int, records: Records) -> Iterator[Bill]:
    """Yield one bill for each of `records.intervals`. One that precedes the period may lack its readings."""
    change_heights = [applied.height for applied in members.changes]
    change_intervals = [applied.time_ms // INTERVAL_MS for applied in members.changes]
    topology, change_counts = _isolate_site(members, site), (len(change_heights),) * 2
    positions, is_member = iterate_positions(members, site, topology, records), not topology.grid_sites
    feeder = Topology(members, quorum=1).site_feeders[site]
    usage = create_usage(1, 0)
    replay = MeterReplay(members.metering_starts_ms.get(site, 0))
    unmetered_intervals = (
        {0: members.unmetered_intervals[site]} if site in members.unmetered_intervals else {}
    )
    for index, (height, summary, bill, readings) in enumerate(records.intervals):
        counts = bisect_left(change_heights, height), bisect_right(change_intervals, bill.interval)
        if change_counts != (change_counts := counts):
            topology = _isolate_site(rewind_parameters(members.rewind(height), bill.interval), site)
        if index == 0:
            usage = create_usage(1, bill.interval)
        # Such a bill is exact, although its first reading was not read.
        is_partial = (
            index == 0 and summary.previous_height > 0 and members.has_leaf(site, summary.previous_height)
        )
        for judged in readings:
            is_confirmed = is_partial or judged.height <= records.earlier_rules_height
            usage = add_spans(usage, replay.add_reading(topology.meter_cards[0], judged, is_confirmed))
        # An exact bill shows that a later reading, which was not read, has supported a jump.
        usage = add_spans(usage, replay.release_spans(bill.interval + (not bill.is_estimated)))
        position = next(positions)
        departed_count = max(1 + bill.interval - members.unmetered_intervals.get(site, bill.interval + 1), 0)
        prices = np.array([position.prices_micros_per_kwh], np.int64)
        expected_w = position.power_w * (bill.interval >= members.takeover_intervals.get(site, 0))
        usage, deliveries = settle_usage(usage, bill.interval, expected_w, np.array([departed_count]))
        table = replay.get_table(topology.meter_cards[0])
        transfers, estimates, deliveries = settle_transfers(
            replay.transfers, usage.estimates, deliveries, table, unmetered_intervals
        )
        usage = structs.replace(usage, estimates=estimates)
        if is_partial:
            usage = structs.replace(create_usage(1, bill.interval + 1), span_batches=usage.span_batches)
        adder, has_row = (
            topology.parameters.deviation_adder_micros_per_kwh,
            is_member and position.row_count > 0 and not summary.is_fee_waived,
        )
        reference_prices = summary.reference_prices_micros_per_kwh or summary.prices_micros_per_kwh
        terms = create_terms(position, prices, np.array([has_row]), adder, reference_prices)
        amounts = {
            (kind, market): item for kind, market, item in compute_energy_lines(position, terms, deliveries)
        }
        usage, spike_usage = (
            record_terms(item, bill.interval, deliveries, terms, 0, *np.zeros((2, 1), np.int64))
            for item in (usage, structs.replace(usage, estimates=transfers.terms))
        )
        replay.transfers = structs.replace(transfers, terms=spike_usage.estimates)
        if not departed_count:
            amounts |= _compute_shares(summary, feeder, is_member, deliveries.gross_wh)
        if feeder is not None and height > records.earlier_rules_height:
            rate = summary.loss_rates_micros_per_kwh[feeder][-1]
            amounts[LineKind.FEEDER_LOSS, None] = compute_values(np.array([bill.released_weight_qwh]), rate)
        yield structs.replace(
            bill,
            scheduled_w=tuple(position.power_w[0].tolist()),
            metered_wh=tuple(deliveries.net_wh[0].tolist()),
            lines=tuple(Line(*key, int(amount[0])) for key, amount in amounts.items() if amount[0]),
        )


def list_recomputed_kinds(records: Records) -> Iterator[frozenset[LineKind]]:
    """Yield for each of `records.intervals` the kinds that this release and the site's rows determine."""
    earlier_trades = (trade for trade in records.trades if trade.height < records.earlier_rules_height)
    traded_end = max((trade.summary.first_interval + HORIZON for trade in earlier_trades), default=0)
    traded_end, has_earlier_estimate = max(traded_end, records.first_readable_interval), False
    for interval in records.intervals:
        if interval.height <= records.earlier_rules_height or has_earlier_estimate:
            has_earlier_estimate = interval.bill.is_estimated
            yield frozenset()
            continue
        kinds = RECOMPUTED_KINDS
        if interval.bill.interval < records.first_replayable_interval:
            kinds &= {LineKind.TRADE}
        yield kinds - {LineKind.TRADE} if interval.bill.interval < traded_end else kinds


def _isolate_site(members: Members, site: int) -> Topology:
    stored = store_parameters(members.parameters)
    genesis = structs.replace(
        members.genesis, sites=(members.sites[site],), feeders=(), stored_parameters=stored
    )
    return Topology(Members(genesis), quorum=1)


def _compute_shares(
    summary: BillsSummary, feeder: int | None, is_member: bool, gross_wh: Int64Array
) -> dict[LineKey, Int64Array]:
    rates: dict[LineKey, int] = {}
    if is_member:
        rates[LineKind.BALANCING, None] = summary.balancing_rate_micros_per_kwh
        rates[LineKind.RENT, None] = summary.rent_rate_micros_per_kwh
    if feeder is not None:
        for market, rate in enumerate(summary.loss_rates_micros_per_kwh[feeder][:MARKET_COUNT]):
            rates[LineKind.FEEDER_LOSS, market] = rate
    return {key: compute_values(compute_weights(gross_wh, key[1]), rate) for key, rate in rates.items()}
