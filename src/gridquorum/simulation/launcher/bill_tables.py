"""A run's bills as the report's totals and the rows of `bills.csv`."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.units import MARKETS
from gridquorum.simulation import control
from gridquorum.simulation.report import BillsReport


def sum_bills(days: Sequence[control.DayBills], site_ids: Sequence[str], unit: AccountUnit) -> BillsReport:
    counts, totals_micros = Counter[bool](), Counter[int]()
    for day in days:
        counts[day.is_final] += day.end_interval - day.first_interval
        for site, _, _, amount_micros in day.lines:
            totals_micros[site] += amount_micros
    totals = {
        site_ids[site]: float(unit.format_micros(totals_micros[site])) for site in sorted(totals_micros)
    }
    return BillsReport(counts[True], counts[False], totals)


def iterate_bill_rows(
    days: Sequence[control.DayBills],
    site_ids: Sequence[str],
    unit: AccountUnit,
    format_interval: Callable[[int], str],
) -> Iterator[list[str]]:
    yield ["site_id", "start", "end", "status", "line", "market", "amount"]
    for day in days:
        start, end = format_interval(day.first_interval), format_interval(day.end_interval)
        for site, kind, market, amount_micros in sorted(day.lines, key=lambda line: line[0]):
            yield [
                site_ids[site],
                start,
                end,
                "final" if day.is_final else "projected",
                LineKind(kind).name.lower(),
                "" if market is None else MARKETS[market],
                unit.format_micros(amount_micros),
            ]
