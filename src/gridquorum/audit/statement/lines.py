"""The energy and the price behind each line of a bill."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from gridquorum.protocol.bills import Bill, BillsSummary, LineKind
from gridquorum.protocol.final_bills import FinalBill
from gridquorum.protocol.units import QWH_PER_KWH, QWH_PER_WH


class LineDetail(NamedTuple):
    kind: LineKind
    market: int | None
    # None for a line that is not a purchase or sale of energy. Positive energy is bought.
    energy_qwh: int | None
    # A trade's is the mean over all plans, and None if the position is 0.
    price_micros_per_kwh: int | None
    amount_micros: int


def describe_lines(bill: Bill, summary: BillsSummary) -> list[LineDetail]:
    """Return one item per kind and market. A market with any energy has a DEVIATION item, even of 0."""
    amounts: Counter[tuple[LineKind, int | None]] = Counter()
    for line in bill.lines:
        amounts[line.kind, line.market] += line.amount_micros
    for market, energies in enumerate(zip(bill.scheduled_w, bill.metered_wh, strict=True)):
        if any(energies):
            amounts[LineKind.DEVIATION, market] += 0
    return [_describe_line(bill, summary, *key, amount_micros) for key, amount_micros in amounts.items()]


def describe_day_lines(
    bill: FinalBill, amounts: Mapping[tuple[LineKind, int | None], int]
) -> list[LineDetail]:
    """`amounts` are lines of the whole day. A share's energy is the site's weight in its pool."""
    energies_wh: dict[tuple[LineKind, int | None], int] = dict.fromkeys(
        ((LineKind.RENT, None), (LineKind.BALANCING, None)), sum(item.weight_wh for item in bill.energies)
    )
    for market, item in enumerate(bill.energies):
        energies_wh |= {
            (LineKind.CORRECTION, market): item.late_wh,
            (LineKind.FEEDER_LOSS, market): item.weight_wh,
        }
    details = []
    for key, amount_micros in amounts.items():
        energy_qwh = QWH_PER_WH * energies_wh.get(key, 0) or None
        price = round(amount_micros * QWH_PER_KWH / energy_qwh) if energy_qwh else None
        details += [LineDetail(*key, energy_qwh, price, amount_micros)] if amount_micros else []
    return details


def _describe_line(
    bill: Bill, summary: BillsSummary, kind: LineKind, market: int | None, amount_micros: int
) -> LineDetail:
    if market is None:
        return LineDetail(kind, market, None, None, amount_micros)
    deviation_qwh = QWH_PER_WH * bill.metered_wh[market] - bill.scheduled_w[market]
    correction_qwh = QWH_PER_WH * bill.correction_wh[market]
    site_price = (bill.feeder_prices or summary).prices_micros_per_kwh[market]
    if kind == LineKind.DEVIATION:
        return LineDetail(kind, market, deviation_qwh, site_price, amount_micros)
    if kind == LineKind.FEEDER_LOSS and site_price:
        # The site's share of the feeder's gap, which is valued at that price.
        return LineDetail(
            kind, market, round(amount_micros * QWH_PER_KWH / site_price), site_price, amount_micros
        )
    energy_qwh = {
        LineKind.TRADE: bill.scheduled_w[market],
        # With a correction, it also adjusts the fees of earlier intervals.
        LineKind.DEVIATION_ADDER: None if correction_qwh else abs(deviation_qwh),
        LineKind.CORRECTION: correction_qwh,
    }.get(kind)
    price = round(amount_micros * QWH_PER_KWH / energy_qwh) if energy_qwh else None
    return LineDetail(kind, market, energy_qwh, price, amount_micros)
