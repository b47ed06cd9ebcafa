"""Converts the rows and bills of the gateway's own site to the API's answers."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from gridquorum.audit.statement.amounts import finalize_interval, sum_lines
from gridquorum.audit.statement.lines import LineDetail, describe_day_lines, describe_lines
from gridquorum.audit.statement.records import BilledDay, BilledInterval
from gridquorum.gateway import models
from gridquorum.gateway.billed_prices import compute_zone_prices
from gridquorum.gateway.documents import Documents, LoadedSchedule
from gridquorum.gateway.views import (
    convert_interval,
    convert_rate,
    convert_time,
    convert_to_mean_kw,
    group_by_market,
)
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.members import Members
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.units import MARKETS, QWH_PER_KWH


def describe_site(members: Members, documents: Documents, site: int) -> models.SiteAnswer:
    unit = members.genesis.parameters.account_unit
    paths = list(map(members.list_feeder_path, members.get_site_feeders(members.sites[site])))
    # Documents from before the site joined have no leaf for it.
    billed = [
        _select_bill(BilledInterval(item.height, item.summary, item.bill), documents, members)
        for item in documents.settled
        if item.bill
    ]
    intervals = [_describe_billed_interval(*item, unit) for item in billed] + [
        _describe_planned_interval(interval, loaded, loaded.row, paths, members)
        for interval, loaded in sorted(documents.planned.items())
        if loaded.row
    ]
    totals_micros: Counter[str] = Counter()
    for item in billed:
        for line in item.bill.lines:
            totals_micros[line.kind.name.lower()] += line.amount_micros
    latest = documents.schedule
    return models.SiteAnswer(
        documents.header.context.height,
        members.sites[site].site_id,
        bool(latest and latest.row and latest.row.is_held) and site not in members.final_intervals,
        bool(latest and latest.row and latest.row.is_cut),
        intervals,
        {kind: unit.format_micros(micros) for kind, micros in totals_micros.items()},
        unit.format_micros(totals_micros.total()),
        [_describe_final_bill(day, unit) for day in documents.final_days],
        group_by_market([members.feeders[feeder].feeder for feeder in path] for path in paths),
        _describe_account(bill, unit) if (bill := _resettle_latest_bill(documents)) else None,
    )


def _resettle_latest_bill(documents: Documents) -> Bill | None:
    """A final run changes the balances at once, but only the next interval's bill states that."""
    if not documents.settled or (bill := documents.settled[-1].bill) is None:
        return None
    days = [day for day in documents.final_days if day.height > documents.settled[-1].height]
    if not days or bill.account is None:
        return bill
    intervals = range(days[-1].day.intervals.stop, bill.interval + 1)
    later_bills = [item.bill for item in documents.settled if item.bill and item.bill.interval in intervals]
    if len(later_bills) < len(intervals):
        return bill
    provisional_micros = sum(item.total_micros for item in later_bills)
    final_micros = bill.account.uninvoiced_micros - bill.account.provisional_micros
    final_micros += sum(day.bill.total_micros for day in days)
    account = replace(
        bill.account,
        uninvoiced_micros=final_micros + provisional_micros,
        provisional_micros=provisional_micros,
    )
    return replace(bill, account=account)


def _select_bill(interval: BilledInterval, documents: Documents, members: Members) -> BilledInterval:
    """Return `interval`, or what its day's final run has replaced it with."""
    day = next((day for day in documents.final_days if interval.bill.interval in day.day.intervals), None)
    return interval if day is None else finalize_interval(members, interval, day)


def _describe_final_bill(final: BilledDay, unit: AccountUnit) -> models.FinalBill:
    height, day, bill = final
    qualities = zip(*(item.qualities for item in bill.energies), strict=True)
    return models.FinalBill(
        convert_interval(day.intervals.start),
        convert_interval(day.intervals.stop),
        height,
        group_by_market([sum(item.metered_wh) / 1000 for item in bill.energies] or [0.0] * len(MARKETS)),
        sum(max(items) > Quality.MEASURED for items in qualities),
        [_describe_line(line, unit) for line in describe_day_lines(bill, sum_lines(bill.lines))],
        unit.format_micros(bill.total_micros),
    )


def _describe_planned_interval(
    interval: int, loaded: LoadedSchedule, row: ScheduleRow, paths: list[list[int]], members: Members
) -> models.SiteInterval:
    column = interval - row.first_interval
    power_kw = (decode_power_vector(row.power_w)[:, column] / 1000).tolist()
    district = compute_zone_prices(loaded, (), members.parameters.billing)
    own = [
        compute_zone_prices(loaded, path, members.parameters.billing) if path else district for path in paths
    ]
    billed, shadow, common = (
        _convert_rates(
            [item.item(market, column) for market, item in enumerate(items)],
            members.genesis.parameters.account_unit,
        )
        for items in (
            [item.billed for item in own],
            [item.shadow for item in own],
            [district.billed] * len(own),
        )
    )
    premiums = dict(loaded.summary.premiums)
    congested_feeders = group_by_market(
        [
            members.feeders[feeder].feeder
            for feeder in path
            if feeder in premiums and decode_vector64(premiums[feeder])[market, column]
        ]
        for market, path in enumerate(paths)
    )
    start = convert_interval(interval)
    return models.SiteInterval(
        start, group_by_market(power_kw), None, None, billed, shadow, common, congested_feeders
    )


def _describe_billed_interval(
    height: int, summary: BillsSummary, bill: Bill, unit: AccountUnit
) -> models.SiteInterval:
    lines = [_describe_line(line, unit) for line in describe_lines(bill, summary)]
    total, held, deposit = map(unit.format_micros, (bill.total_micros, bill.held_micros, bill.deposit_micros))
    prices = bill.feeder_prices or summary
    shadow_prices = prices.shadow_prices_micros_per_kwh
    return models.SiteInterval(
        convert_interval(bill.interval),
        group_by_market(power_w / 1000 for power_w in bill.scheduled_w),
        group_by_market(map(convert_to_mean_kw, bill.metered_wh)),
        models.SiteBill(
            height,
            bill.is_estimated,
            lines,
            total,
            held,
            deposit,
            _describe_account(bill, unit),
            _convert_rates(shadow_prices, unit) if shadow_prices else None,
            "provisional" if summary.is_provisional else "final",
        ),
        _convert_rates(prices.prices_micros_per_kwh, unit),
        _convert_rates(shadow_prices or prices.prices_micros_per_kwh, unit),
        _convert_rates(summary.prices_micros_per_kwh, unit),
    )


def _describe_line(line: LineDetail, unit: AccountUnit) -> models.BillLine:
    return models.BillLine(
        line.kind.name.lower(),
        None if line.market is None else MARKETS[line.market],
        unit.format_micros(line.amount_micros),
        None if line.energy_qwh is None else line.energy_qwh / QWH_PER_KWH,
        None if line.price_micros_per_kwh is None else convert_rate(line.price_micros_per_kwh, unit),
    )


def _describe_account(bill: Bill, unit: AccountUnit) -> models.Account | None:
    if (account := bill.account) is None:
        return None
    invoices = [
        models.Invoice(
            convert_interval(invoice.first_interval),
            convert_interval(invoice.end_interval),
            convert_time(invoice.due_ms),
            unit.format_micros(invoice.amount_micros),
            unit.format_micros(invoice.carried_micros),
        )
        for invoice in account.invoices
    ]
    return models.Account(
        unit.format_micros(account.uninvoiced_micros),
        invoices,
        unit.format_micros(account.arrears_micros),
        unit.format_micros(account.required_collateral_micros),
        unit.format_micros(bill.due_micros),
        unit.format_micros(account.called_micros),
        convert_time(account.call_due_ms),
        unit.transfer_digit_count,
        unit.format_micros(account.provisional_micros),
        unit.format_micros(account.blocked_micros),
    )


def _convert_rates(rates_micros_per_kwh: Iterable[int], unit: AccountUnit) -> models.ByMarket[float]:
    return group_by_market(convert_rate(rate, unit) for rate in rates_micros_per_kwh)
