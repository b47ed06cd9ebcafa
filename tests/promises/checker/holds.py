"""Each hold follows from the open cases and the unexplained energy. No block names a case's suspects."""

import math

import numpy as np

from tests.promises.checker.lines import DEFAULT, HELD, check_lines
from tests.promises.checker.penalties import compute_collateral_micros

GAP_RULES = ("feeder_gap", "district_gap", "false_meter")
RULES_WITHOUT_GAP = ("quarantine", "overdue_call")
# The sites of these cases keep their earnings.
RULES_WITHOUT_LIE = ("meter_silent", "overdue_call")


def check_holds(district, ledger, documents, verdict):
    held_micros, unexplained_micros = {}, np.zeros(len(district.feeder_keys), np.int64)
    for document in documents:
        unexplained_micros += np.array(document.account_payments_micros[: len(unexplained_micros)], np.int64)
        flags = _list_open_cases(ledger, document.height)
        for bill in document.bills:
            old_micros, min_micros = held_micros.get(bill.site, 0), 0
            if any(flag.site == bill.site and flag.rule not in RULES_WITHOUT_LIE for flag in flags):
                earned_micros = -sum(line[2] for line in bill.lines if line[0] not in (HELD, DEFAULT))
                min_micros = old_micros + max(earned_micros, 0)
            ranges_micros = [
                (min_micros, min_micros),
                *_list_disputed_ranges(district, flags, unexplained_micros.tolist(), bill.site),
            ]
            min_micros, max_micros = map(max, zip(*ranges_micros, strict=True))
            verdict.count("holds", bool(bill.held))
            if not min_micros <= bill.held <= max_micros:
                text = f"site {bill.site}'s bill for interval {document.interval} holds {bill.held}"
                reason = f", expected {min_micros} to {max_micros}" if max_micros else " without a cause"
                verdict.fail("billed", text + reason)
            check_lines(bill, {(HELD, None): bill.held - old_micros}, verdict)
            held_micros[bill.site] = bill.held


def _list_open_cases(ledger, max_height):
    """Return the latest flag of each case that is open after `max_height`."""
    flags_by_case = {}
    for header in map(ledger.get_header, range(1, max_height + 1)):
        flags_by_case |= {flag.case: flag for flag in header.flags if flag.case}
        for case in header.outcome[6]:
            flags_by_case.pop(case, None)
    return list(flags_by_case.values())


def _list_disputed_ranges(district, flags, unexplained_micros, site):
    """Yield the least and the most that each case can hold of `site`. No bill shows the district's gap."""
    collateral_micros = compute_collateral_micros(district, site)
    flags = [flag for flag in flags if flag.rule not in RULES_WITHOUT_GAP]
    for flag in flags:
        gap_micros = math.inf if flag.feeder is None else unexplained_micros[flag.feeder]
        if flag.site is None:
            if flag.rule in GAP_RULES and flag.feeder in (None, district.sites[site].feeder):
                yield 0, min(gap_micros, collateral_micros)
        elif flag.site == site and flag.feeder is None:
            yield 0, gap_micros
        elif flag.site == site:
            feeder_flags = [other for other in flags if other.feeder == flag.feeder]
            share_micros = gap_micros // len({other.site for other in feeder_flags} - {None})
            if any(other.rule in GAP_RULES for other in feeder_flags):
                yield min(share_micros, collateral_micros), gap_micros
            else:
                yield share_micros, share_micros
