"""Every replica serves the same bills, which follow from the ledger's schedules and readings."""

from collections import Counter, defaultdict, namedtuple

from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.wire import QWH_PER_KWH

TRADE, DEVIATION, DEVIATION_ADDER, RESTITUTION, PENALTY = 0, 1, 2, 8, 9

Bill = namedtuple("Bill", "site interval scheduled_w metered_wh correction_wh is_estimated lines")
BillsDocument = namedtuple("BillsDocument", "interval height account_payments_micros bills")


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
        feeder_payments_micros, *other_payments_micros = decode(leaves[0])[3:6]
        bills = [Bill(*decode(leaf)[: len(Bill._fields)]) for leaf in leaves[1:]]
        documents.append(
            BillsDocument(interval, height, feeder_payments_micros + other_payments_micros, bills)
        )
    return documents


def check_bills(district, signed, positions, documents, timeline, verdict):
    for document in documents:
        verdict.count("billed")
        amounts_micros = [amount for bill in document.bills for *_, amount in bill.lines]
        if total_micros := sum(amounts_micros + document.account_payments_micros):
            verdict.fail("billed", f"the payments of interval {document.interval} sum to {total_micros}")
        lying_sites, _ = timeline.find_liars(document.height)
        for site, bill in enumerate(document.bills):
            errors = _list_errors(district, signed, positions.get(document.interval), bill)
            if bill[:2] != (site, document.interval):
                errors.append("another site or interval")
            if site not in lying_sites and any(line[0] in (RESTITUTION, PENALTY) for line in bill.lines):
                errors.append("a penalty or restitution, although the site is honest")
            for error in errors:
                verdict.fail("billed", f"site {site}'s bill for interval {document.interval} has {error}")


def check_settlement_order(district, ledger, verdict):
    """Each interval is billed once, in order."""
    references = (block.header.bills for block in ledger.blocks.values())
    intervals = [interval for interval, *_ in dict.fromkeys(map(tuple, filter(None, references)))]
    if intervals != list(range(district.first_interval, district.first_interval + len(intervals))):
        verdict.fail("billed", f"the billed intervals are {intervals}")


def _list_errors(district, signed, position, bill):
    if position is None:
        return ["no schedule"]
    errors, amounts_micros = [], Counter()
    if bill.scheduled_w != position.power_w[bill.site].tolist():
        errors.append("another power than its last binding row")
    if not bill.is_estimated and bill.metered_wh != signed.compute_metered_wh(bill.site, bill.interval):
        errors.append("another energy than its meter's readings")
    for kind, market, amount_micros in bill.lines:
        amounts_micros[kind, market] += amount_micros
    adder = 0 if district.sites[bill.site].is_grid_connection else district.deviation_adder_micros_per_kwh
    for market, price in enumerate(position.prices_micros_per_kwh):
        deviation_qwh = 4 * bill.metered_wh[market] - bill.scheduled_w[market]
        expected_micros = {
            TRADE: position.traded_micros[bill.site, market],
            DEVIATION: deviation_qwh * price // QWH_PER_KWH,
            DEVIATION_ADDER: (abs(deviation_qwh) + 4 * abs(bill.correction_wh[market]))
            * adder
            // QWH_PER_KWH,
        }
        errors += [
            f"{amounts_micros[kind, market]} in line {kind} of market {market}, expected {amount_micros}"
            for kind, amount_micros in expected_micros.items()
            if amounts_micros[kind, market] != amount_micros
        ]
    return errors
