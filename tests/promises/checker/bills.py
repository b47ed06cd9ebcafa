"""Every replica serves the same bills, which follow from the ledger's schedules and readings."""

from collections import Counter, defaultdict, namedtuple
from itertools import pairwise

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.lines import (
    CORRECTION,
    DEFAULT,
    DEVIATION,
    DEVIATION_ADDER,
    MISSED_ROW,
    PEAK_CHARGE,
    PENALTY,
    RENT,
    RESTITUTION,
    TRADE,
    check_lines,
    compute_premiums,
    get_amount,
)
from tests.promises.checker.positions import Position
from tests.promises.checker.wire import QWH_PER_KWH

Bill = namedtuple(
    "Bill",
    "site interval scheduled_w metered_wh correction_wh is_estimated lines held deposit salt account "
    "feeder_prices released_weight_qwh",
    defaults=(0, 0, b"", None, None, 0),
)
Account = namedtuple(
    "Account", "uninvoiced invoices required arrears payment payable called due_ms", defaults=(0, 0)
)
Summary = namedtuple(
    "Summary",
    "prices shadow_prices caps is_unplanned batch_number reference_prices feeder_caps is_fee_waived "
    "loss_rates balancing_rate rent_rate",
    defaults=(False, (), 0, 0),
)
BillsDocument = namedtuple(
    "BillsDocument", "interval height account_payments_micros bills summary", defaults=(None,)
)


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
    summary = Summary(*(fields[index] for index in (2, 11, 12, 13, 15, 16, 18, 19, 9, 10, 14)))
    bills = [Bill(*decode(leaf)[: len(Bill._fields)]) for leaf in leaves[1:]]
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


def check_bills(district, signed, positions, documents, timeline, verdict):
    for document in documents:
        verdict.count("billed")
        amounts_micros = [amount for bill in document.bills for *_, amount in bill.lines]
        if total_micros := sum(amounts_micros + document.account_payments_micros):
            verdict.fail("billed", f"the payments of interval {document.interval} sum to {total_micros}")
        lying_sites, _ = timeline.find_liars(document.height)
        position = positions.get(document.interval)
        import_prices = signed.list_import_prices(document.interval, document.height)
        for error in _list_price_errors(district, position, document.summary, import_prices):
            verdict.fail("billed", f"interval {document.interval} has {error}")
        if position is None:
            zeros = np.zeros((len(document.bills), 2), np.int64)
            position = Position(
                zeros, zeros, document.summary.prices, None, None, zeros + document.summary.prices
            )
        for site, bill in enumerate(document.bills):
            errors = _list_errors(district, signed, position, document.summary, bill)
            if bill[:2] != (site, document.interval):
                errors.append("another site or interval")
            if site not in lying_sites and any(line[0] in (RESTITUTION, PENALTY) for line in bill.lines):
                errors.append("a penalty or restitution, although the site is honest")
            for error in errors:
                verdict.fail("billed", f"site {site}'s bill for interval {document.interval} has {error}")


def check_reading_lines(documents, charges, verdict):
    """Fees, rents and corrections are those of the readings up to each bill, less what was charged before."""
    for document, document_charges in zip(documents, charges, strict=True):
        missed_micros = sum(get_amount(bill, MISSED_ROW, 0) for bill in document.bills)
        for bill, item in zip(document.bills, document_charges, strict=True):
            # Only the premiums on missed rows cover a negative rent, as a fraction of 31 bits.
            deficit_micros = max(-item.rent_micros, 0)
            fraction = min((missed_micros << 31) // max(deficit_micros, 1), 1 << 31)
            rent_micros = max(item.rent_micros, 0) - (deficit_micros * fraction >> 31)
            expected = {(DEVIATION_ADDER, market): fee for market, fee in enumerate(item.fees_micros)}
            expected |= {(CORRECTION, market): value for market, value in enumerate(item.corrections_micros)}
            check_lines(bill, expected | {(RENT, 0): rent_micros + item.corrected_rent_micros}, verdict)


def check_deposits(documents, verdict):
    """A balance changes only by its bill and its payments, and no site holds money that was not paid in."""
    paid_in_micros = None
    for previous, document in pairwise(documents):
        paid_in_micros = paid_in_micros or sum(bill.deposit for bill in previous.bills)
        for old, new in zip(previous.bills, document.bills, strict=False):
            account = Account(*new.account[: len(Account._fields)])
            paid_in_micros += account.payment
            errors = {
                "a balance that does not follow from its lines": previous.interval + 1 == document.interval
                and _compute_debt(new) - _compute_debt(old)
                != sum(line[2] for line in new.lines) - account.payment,
                "more payable than deposited": not 0 <= account.payable <= new.deposit,
                "a payment or default without any record": not document.summary.batch_number
                and (account.payment or any(line[0] == DEFAULT for line in new.lines)),
            }
            for error in filter(errors.get, errors):
                verdict.fail("billed", f"site {new.site}'s bill for interval {new.interval} has {error}")
        if sum(bill.deposit for bill in document.bills) > paid_in_micros:
            verdict.fail("billed", f"the deposits after interval {document.interval} exceed what was paid in")


def check_settlement_order(district, ledger, verdict):
    """Each interval is billed once, in order."""
    references = (block.header.bills for block in ledger.blocks.values())
    intervals = [interval for interval, *_ in dict.fromkeys(map(tuple, filter(None, references)))]
    if intervals != list(range(district.first_interval, district.first_interval + len(intervals))):
        verdict.fail("billed", f"the billed intervals are {intervals}")


def _compute_debt(bill):
    account = Account(*bill.account[: len(Account._fields)])
    return account.uninvoiced + sum(invoice[-1] for invoice in account.invoices) - bill.deposit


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


def _list_errors(district, signed, position, summary, bill):
    errors, amounts_micros = [], Counter()
    if bill.scheduled_w != position.power_w[bill.site].tolist():
        errors.append("another power than its last binding row")
    if not bill.is_estimated and bill.metered_wh != signed.compute_metered_wh(bill.site, bill.interval):
        errors.append("another energy than its meter's readings")
    for kind, market, amount_micros in bill.lines:
        amounts_micros[kind, market] += amount_micros
    is_grid = district.sites[bill.site].is_grid_connection
    has_row = not (is_grid or summary.is_unplanned or summary.is_fee_waived)
    premiums = (has_row * compute_premiums(district, summary, bill)).tolist()
    if amounts_micros[RENT, None] > 0 or (amounts_micros[RENT, 0] and not is_grid):
        errors.append("congestion rent that does not go from the grid connection to the members")
    if amounts_micros[PEAK_CHARGE, None] and not is_grid:
        errors.append("a peak charge that is not paid to the grid connection")
    prices = position.site_prices[bill.site].tolist()
    if prices != (bill.feeder_prices or summary)[0]:
        errors.append("other prices than its feeder's")
    for market, price in enumerate(prices):
        deviation_qwh = 4 * bill.metered_wh[market] - bill.scheduled_w[market]
        row_w = bill.scheduled_w[market]
        missed_qwh = sorted((0, -deviation_qwh, row_w))[1]
        expected_micros = {
            MISSED_ROW: max(missed_qwh * premiums[market] // QWH_PER_KWH, 0),
            TRADE: position.traded_micros[bill.site, market],
            DEVIATION: deviation_qwh * price // QWH_PER_KWH,
        }
        errors += [
            f"{amounts_micros[kind, market]} in line {kind} of market {market}, expected {amount_micros}"
            for kind, amount_micros in expected_micros.items()
            if amounts_micros[kind, market] != amount_micros
        ]
    return errors
