"""A penalty needs its cause on the ledger, and a violation costs at least its fee."""

from collections import Counter

import numpy as np

from tests.promises.checker.lines import (
    FAILED_SOLVE,
    FEEDER_SHORTFALL,
    PENALTY,
    RESTITUTION,
    WITHDRAWN_SUPPLY,
    sum_lines,
)
from tests.promises.checker.wire import HORIZON, INFEASIBLE, QWH_PER_KWH, UNCONVERGED

FEES_PER_DEPOSIT = 256
VIOLATION_RULES = {"out_of_bounds", "beyond_limit", "missing_notice", "non_convex", "equivocation"}


def compute_collateral_micros(district, site):
    return sum(map(max, district.sites[site].bounds)) * district.deposit_micros_per_kw // 1000


def compute_fee_micros(district, site):
    return compute_collateral_micros(district, site) // FEES_PER_DEPOSIT


def check_fees(district, ledger, documents, verdict):
    """The next bill charges each violation's fee, and a failed solve costs at least that fee too."""
    first_height = 1
    for document in documents:
        flags = (
            flag
            for height in range(first_height, document.height)
            for flag in ledger.get_header(height).flags
        )
        violation_counts = Counter(flag.site for flag in flags if flag.rule in VIOLATION_RULES)
        # A flag in the block that bills may be charged on either side.
        first_height = document.height + 1
        verdict.count("violation fees", violation_counts.total())
        for bill in document.bills:
            counts = {PENALTY: violation_counts[bill.site], FAILED_SOLVE: bool(sum_lines(bill, FAILED_SOLVE))}
            for kind, count in counts.items():
                if (amount_micros := sum_lines(bill, kind)) < count * compute_fee_micros(district, bill.site):
                    text = f"site {bill.site}'s bill for interval {document.interval} has {amount_micros}"
                    verdict.fail("billed", f"{text} in line {kind}, which is less than {count:d} fees")


def check_feeder_shortfalls(district, documents, verdict):
    """Only the sites of a limited feeder pay one, and only the grid connection receives one."""
    limited_feeders = {feeder for feeder, _ in district.feeder_limits_w}
    for document in documents:
        for bill, site in zip(document.bills, district.sites, strict=True):
            amount_micros = sum_lines(bill, FEEDER_SHORTFALL)
            is_allowed = site.feeder in limited_feeders if amount_micros > 0 else site.is_grid_connection
            if amount_micros and not is_allowed:
                text = f"site {bill.site}'s bill for interval {document.interval} has {amount_micros}"
                verdict.fail("billed", f"{text} in line {FEEDER_SHORTFALL} without a cause")


def check_penalties(ledger, documents, verdict):
    """`documents` must precede every ruling, which can charge any site."""
    flags = [(height, flag) for height, block in ledger.blocks.items() for flag in block.header.flags]
    failed = [solve for solve in ledger.solves.values() if solve.failure_cause in (INFEASIBLE, UNCONVERGED)]
    failed_intervals = {
        solve.first_interval + offset for solve in failed if not solve.is_retried for offset in range(HORIZON)
    }
    for document in documents:
        flagged_sites = {flag.site for height, flag in flags if height <= document.height}
        for bill in document.bills:
            has_cause = {
                PENALTY: bill.site in flagged_sites,
                RESTITUTION: False,
                FAILED_SOLVE: document.interval in failed_intervals,
            }
            for kind, is_allowed in has_cause.items():
                if (amount_micros := sum_lines(bill, kind)) < 0 or (amount_micros and not is_allowed):
                    text = f"site {bill.site}'s bill for interval {document.interval} has {amount_micros}"
                    verdict.fail("billed", f"{text} in line {kind} without a cause")


def check_withdrawn_supply(district, positions, documents, verdict):
    """Sites that bought back supply at a scarce price pay at most the buyers' gain, and suppliers get it."""
    for document in documents:
        amounts_micros = np.array([sum_lines(bill, WITHDRAWN_SUPPLY) for bill in document.bills])
        has_withdrawn, gain_micros = np.zeros(len(amounts_micros), bool), 0
        if position := positions.get(document.interval):
            old_w = np.zeros_like(position.power_w)
            for trade in position.trades:
                is_scarce = trade.site_prices >= district.scarcity_cap_micros_per_kwh
                has_withdrawn |= (is_scarce & (old_w < 0) & (trade.power_w > old_w)).any(1)
                old_w = trade.power_w
            values_micros = position.power_w * position.site_prices // QWH_PER_KWH
            gain_micros = (values_micros - position.traded_micros).clip(0).sum()
        has_supplied = np.array([min(bill.metered_wh) < 0 for bill in document.bills])
        errors = {
            "charges a site that withdrew no supply": (amounts_micros[~has_withdrawn] > 0).any(),
            "compensates a site that supplied nothing": (amounts_micros[~has_supplied] < 0).any(),
            "charges more than the buyers gained": amounts_micros.clip(0).sum() > gain_micros,
            "compensates more than it charges": amounts_micros.sum() < 0,
        }
        for error in filter(errors.get, errors):
            verdict.fail("billed", f"line {WITHDRAWN_SUPPLY} of interval {document.interval} {error}")
