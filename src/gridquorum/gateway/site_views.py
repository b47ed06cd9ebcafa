"""Converts the rows and bills of the gateway's own site to the API's answers."""

from collections import Counter

from gridquorum.gateway import models
from gridquorum.gateway.documents import Documents
from gridquorum.gateway.views import convert_interval, convert_to_mean_kw, group_by_market
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.members import Members
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.units import MARKETS


def describe_site(members: Members, documents: Documents, site: int) -> models.SiteAnswer:
    intervals, unit = [], members.genesis.parameters.account_unit
    totals_micros: Counter[str] = Counter()
    for height, _, bill in documents.settled:
        if bill is not None:
            scheduled_kw = group_by_market(power_w / 1000 for power_w in bill.scheduled_w)
            metered_kw = group_by_market(map(convert_to_mean_kw, bill.metered_wh))
            start = convert_interval(bill.interval)
            intervals.append(
                models.SiteInterval(start, scheduled_kw, metered_kw, _describe_bill(height, bill, unit))
            )
            for line in bill.lines:
                totals_micros[line.kind.name.lower()] += line.amount_micros
    for interval, loaded in sorted(documents.planned.items()):
        if (row := loaded.row) is None:  # From before the site joined.
            continue
        power_kw = (decode_vector32(row.power_w)[:, interval - row.first_interval] / 1000).tolist()
        intervals.append(
            models.SiteInterval(convert_interval(interval), group_by_market(power_kw), None, None)
        )
    return models.SiteAnswer(
        documents.header.context.height,
        members.sites[site].site_id,
        bool((latest := documents.schedule) and latest.row and latest.row.is_held),
        intervals,
        {kind: unit.format_micros(micros) for kind, micros in totals_micros.items()},
        unit.format_micros(totals_micros.total()),
    )


def _describe_bill(height: int, bill: Bill, unit: AccountUnit) -> models.SiteBill:
    lines = [
        models.BillLine(
            line.kind.name.lower(),
            None if line.market is None else MARKETS[line.market],
            unit.format_micros(line.amount_micros),
        )
        for line in bill.lines
    ]
    amounts = map(unit.format_micros, (bill.total_micros, bill.held_micros, bill.deposit_micros))
    return models.SiteBill(height, bill.is_estimated, lines, *amounts)
