"""Every replica serves the same provisional bills, which follow from the ledger's schedules and readings."""

from collections import defaultdict, namedtuple
from itertools import pairwise

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import lines, wire
from tests.promises.checker.positions import list_traded_intervals
from tests.promises.checker.readings import ROUNDING_WH

# A blackout needs this many sites below half of their rows.
MIN_BLACKOUT_SITE_COUNT = 3
# An interval is estimated if no reading lies this close to one of its boundaries.
MAX_BOUNDARY_DISTANCE_MS = 180_000
# Of the other meters' energy: the feeders' losses in an estimate of the grid connection's.
MAX_LOSS_FRACTION = 0.05

Account = namedtuple(
    "Account",
    "uninvoiced invoices required arrears payment payable called due_ms provisional resettlement blocked",
    defaults=(0,) * 5,
)
Summary = namedtuple(
    "Summary",
    "prices shadow_prices caps is_unplanned batch_number reference_prices feeder_caps is_fee_waived "
    "is_provisional",
    defaults=(False, True),
)


class Bill(
    namedtuple(
        "Bill",
        "site interval scheduled_w metered_wh correction_wh is_estimated lines held deposit salt account "
        "feeder_prices released_weight_qwh has_row cut_markets is_blackout meters extrapolated_ms baseline",
        defaults=(0, 0, b"", None, None, 0, False, (), False, None, (), None),
    )
):
    @property
    def name(self):
        return f"site {self.site}'s bill for interval {self.interval}"

    @property
    def has_supplied(self):
        return min(self.metered_wh) < 0


class BillsDocument(
    namedtuple("BillsDocument", "interval height account_payments_micros bills summary", defaults=(None,))
):
    @property
    def name(self):
        return f"interval {self.interval}"


def collect_bills(district, history, ledger, verdict):
    """Return the documents that the sites' reads, each from another validator, make up."""
    leaves_by_height = defaultdict(dict)
    for read in history["BillRead"]:
        leaves_by_height[read.height][read.site] = read.leaves
    documents = []
    for height, block in ledger.blocks.items():
        if not block.header.bills or block.header.bills[1] != height:
            continue
        interval, _, root = block.header.bills
        replies = [leaves_by_height[height].get(site, []) for site in range(len(district.sites))]
        leaves = [*{leaf for reply in replies for leaf in reply[:1]}]
        leaves += [leaf for reply in replies for leaf in reply[1:]]
        verdict.count("identical", len(replies))
        if wire.compute_merkle_root(list(map(wire.hash_leaf, leaves))) != root:
            verdict.fail("identical", f"the bills that were served for height {height} are not the header's")
            continue
        documents.append(decode_document(interval, height, leaves))
    return documents


def decode_document(interval, height, leaves):
    fields = decode(leaves[0])
    summary = Summary(*(fields[index] for index in (2, 11, 12, 13, 15, 16, 18, 19, 20)))
    bills = [Bill(*decode(leaf)[: len(Bill._fields)]) for leaf in leaves[1:]]
    bills = [bill._replace(account=Account(*bill.account)) for bill in bills]
    return BillsDocument(interval, height, fields[3] + fields[4:6], bills, summary)


def check_waivers(ledger, documents, verdict):
    """A waiver needs a halt within 10 s of a confirmation, which covers the first minute of the interval."""
    headers = [ledger.get_header(height) for height in sorted(ledger.blocks)]
    confirming_heights = {solve.last_height + 1 for solve in ledger.solves.values() if solve.is_published}
    confirmation_ms, waived_intervals = 0, set()
    for header, successor in pairwise(headers):
        confirmation_ms = header.time_ms if header.height in confirming_heights else confirmation_ms
        if header.time_ms <= confirmation_ms + 10_000:
            last_interval = (successor.time_ms - 60_000) // wire.INTERVAL_MS
            waived_intervals.update(range(header.time_ms // wire.INTERVAL_MS + 1, last_interval + 1))
    for document in documents:
        if document.summary.is_fee_waived and document.interval not in waived_intervals:
            verdict.fail("billed", f"interval {document.interval} waives its fees without a halt")


def check_baselines(district, ledger, documents, verdict):
    """A baseline balances at one ordinary price, in an interval that only corrections trade."""
    plans = [solve for solve in ledger.solves.values() if not solve.is_correction]
    for document in (item for item in documents if any(bill.baseline for bill in item.bills)):
        rows_w, prices = np.array([bill.baseline for bill in document.bills]).swapaxes(0, 1)
        errors = {
            "beside a plan": any(document.interval in list_traded_intervals(ledger, item) for item in plans),
            "that does not balance": abs(rows_w.sum(0)).max() > len(rows_w),
            "at different prices": (prices != prices[0]).any(),
            "at a scarce price": abs(prices).max() > district.scarcity_cap_micros_per_kwh,
        }
        for error in filter(errors.get, errors):
            verdict.fail("billed", f"{document.name} has a baseline {error}")


def check_bills(district, signed, positions, documents, timeline, verdict):
    for previous, document in pairwise((None, *documents)):
        verdict.count("billed")
        summary, position = document.summary, positions[document.interval]
        if total_micros := sum(map(lines.sum_lines, document.bills)) + sum(document.account_payments_micros):
            verdict.fail("billed", f"the payments of {document.name} sum to {total_micros}")
        lying_sites, _ = timeline.find_liars(document.height)
        import_prices = signed.list_import_prices(document.interval, document.height)
        for error in _list_price_errors(district, positions.get(document.interval), summary, import_prices):
            verdict.fail("billed", f"{document.name} has {error}")
        # A blackout also covers the interval after it.
        is_blackout = any(
            has_blackout(item, [bill.metered_wh[0] for bill in item.bills])
            for item in (previous, document)
            if item
        )
        for site, bill in enumerate(document.bills):
            errors = {
                "another site or interval": bill[:2] != (site, document.interval),
                "a penalty, although the site is honest": site not in lying_sites
                and lines.sum_lines(bill, lines.PENALTY),
                "another power than its last binding row": bill.scheduled_w
                != position.power_w[site].tolist(),
                "another energy than its meter's readings": not _is_energy_valid(
                    district, signed.meters, previous or document, document, site, verdict
                ),
                "other prices than its feeder's": (
                    lines.get_prices(summary, bill) != position.site_prices[site]
                ).any(),
                "other terms than its row": (bill.has_row, list(bill.cut_markets))
                != (lines.has_row(district, summary, site), np.flatnonzero(position.is_cut[site]).tolist()),
                "a blackout that the meters do not show": bill.is_blackout and not is_blackout,
                "the marks of a final bill": not summary.is_provisional or any(bill.correction_wh),
            }
            for error in filter(errors.get, errors):
                verdict.fail("billed", f"{bill.name} has {error}")
            expected_micros = lines.compute_own_lines(
                district, summary, position, bill, bill.metered_wh, bill.is_blackout
            )
            traded_micros = position.traded_micros[site] * (not district.is_shared_limit(site))
            expected_micros.update({(lines.TRADE, item): traded_micros[item] for item in lines.MARKETS})
            lines.check_lines(bill, expected_micros, verdict)
            lines.check_kinds(bill, lines.PROVISIONAL_KEYS, verdict)


def has_blackout(document, energies_wh):
    """`energies_wh` is each site's electricity in the interval of `document`."""
    pairs = zip(document.bills, energies_wh, strict=True)
    return (
        sum(8 * abs(item_wh) < abs(bill.scheduled_w[0]) for bill, item_wh in pairs) >= MIN_BLACKOUT_SITE_COUNT
    )


def _is_energy_valid(district, meters, previous, document, site, verdict):
    """A provisional bill uses the readings so far of its own interval and the two beside it."""
    card, bill, interval = district.sites[site], document.bills[site], document.interval
    if district.is_shared_limit(site):
        return sum(item.metered_wh[0] for item in document.bills) == bill.metered_wh[1] == 0
    if not meters.is_regular(card.meter_key, document.height):
        return True
    readings = meters[card.meter_key].select(
        document.height, (interval - 1) * wire.INTERVAL_MS, (interval + 2) * wire.INTERVAL_MS
    )
    if (metered_wh := readings.measure_interval_wh(interval)) is not None:
        return bill.metered_wh == metered_wh.tolist() and not bill.is_estimated
    verdict.count("estimated bills")
    is_estimated = any(
        all(abs(item.time_ms - index * wire.INTERVAL_MS) > MAX_BOUNDARY_DISTANCE_MS for item in readings)
        for index in (interval, interval + 1)
    )
    (earlier_w, _), (prior_w, error_wh) = (
        _get_prior_w(district, meters, item, site) for item in (previous, document)
    )
    expected_wh = readings.estimate_interval_wh(
        interval, lambda item: earlier_w if item < interval else prior_w
    )
    return bill.is_estimated == is_estimated and (abs(bill.metered_wh - expected_wh) <= error_wh).all()


def _get_prior_w(district, meters, document, site):
    """Return the power that stands in for a site's readings, and the error of an estimate from it.

    That is its row, but the grid connection's electricity is what the other meters show.
    """
    row_w = document.bills[site].scheduled_w
    if not district.sites[site].is_grid_connection:
        return row_w, ROUNDING_WH

    def list_flows_wh(feeder):
        key = None if feeder is None else district.check_meter_keys[feeder]
        if (
            checked_wh := key and meters[key].select(document.height).measure_interval_wh(document.interval)
        ) is not None:
            return [checked_wh[0]]
        sites = np.flatnonzero(district.find_attached_sites(feeder)[:, 0])
        own_wh = [document.bills[item].metered_wh[0] for item in sites if item != site]
        return own_wh + [item for child in district.list_children(feeder) for item in list_flows_wh(child)]

    flows_wh = list_flows_wh(None)
    return (-4 * sum(flows_wh), row_w[1]), ROUNDING_WH + MAX_LOSS_FRACTION * sum(map(abs, flows_wh))


def check_settlement_order(district, ledger, verdict):
    """Each interval is billed once, in order."""
    references = (block.header.bills for block in ledger.blocks.values())
    intervals = [interval for interval, *_ in dict.fromkeys(map(tuple, filter(None, references)))]
    if intervals != list(range(district.first_interval, district.first_interval + len(intervals))):
        verdict.fail("billed", f"the billed intervals are {intervals}")


def _list_price_errors(district, position, summary, import_prices):
    scarcity_cap, full_cap = district.scarcity_cap_micros_per_kwh, district.price_cap_micros_per_kwh
    # Between these two, a cap is a declared tariff plus 1/64, and only that of electricity.
    tariff_caps = {min(max(price + price // 64, scarcity_cap), full_cap) for price in import_prices}
    valid_caps = ({scarcity_cap, full_cap} | tariff_caps, {scarcity_cap, full_cap})
    if any(cap not in valid_caps[market] for market, cap in enumerate(summary.caps)):
        yield f"the caps {summary.caps}"
    if any(
        cap and cap not in valid_caps[market]
        for _, caps in summary.feeder_caps
        for market, cap in enumerate(caps)
    ):
        yield f"the feeders' caps {summary.feeder_caps}"
    if summary.is_unplanned != (position is None):
        yield "no schedule, or is billed as if it had none"
    elif position is None and max(map(abs, summary.prices)) > scarcity_cap:
        yield "a scarce price without a schedule"
    elif position and summary[:2] != (position.prices_micros_per_kwh, position.shadow_prices):
        yield "other prices than its last schedule"
