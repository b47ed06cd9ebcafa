"""A penalty needs its cause on the ledger, and a violation costs at least its fee."""

from collections import Counter

import numpy as np

from tests.promises.checker.lines import (
    CORRECTION,
    FAILED_SOLVE,
    FEEDER_LOSS,
    FEEDER_SHORTFALL,
    PENALTY,
    RESTITUTION,
    WITHDRAWN_SUPPLY,
    get_amount,
    sum_lines,
)
from tests.promises.checker.wire import HORIZON, INFEASIBLE, QWH_PER_KWH, UNCONVERGED

FEES_PER_DEPOSIT = 256
VIOLATION_RULES = {
    "out_of_bounds",
    "beyond_limit",
    "missing_notice",
    "non_convex",
    "relaxed_bid",
    "equivocation",
}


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


def check_feeder_shortfalls(district, ledger, signed, days, verdict):
    """Without a market, only a limited feeder's sites pay one. With one, the grid connection receives it."""
    limited_feeders = {feeder for feeder, _ in district.feeder_limits_w}
    corrected_intervals = {solve.first_interval for solve in ledger.solves.values() if solve.is_correction}
    for day in days:
        has_relief = not corrected_intervals.isdisjoint(day.intervals)
        has_relief |= _has_unplanned_flow(district, signed, day)
        # A shared limit's part goes to the pools.
        has_relief &= bool(district.shared_limit) or not sum(
            get_amount(bill, FEEDER_SHORTFALL, 0) for bill in day.bills
        )
        for bill, site in zip(day.bills, district.sites, strict=True):
            deficit_micros, relief_micros = (get_amount(bill, FEEDER_SHORTFALL, item) for item in (None, 0))
            if deficit_micros < 0 or (
                deficit_micros and limited_feeders.isdisjoint(district.list_site_feeders(bill.site))
            ):
                _report_line(bill, FEEDER_SHORTFALL, verdict)
            if relief_micros and not (has_relief and site.is_grid_connection == (relief_micros < 0)):
                _report_line(bill, FEEDER_SHORTFALL, verdict)


def _has_unplanned_flow(district, signed, day):
    """Whether a grid connection imports or exports beyond its row, over 1/64 short of its tariff."""
    return any(
        -4 * sign * day.get_metered_wh(site, index)[0] > max(-sign * document.bills[site].scheduled_w[0], 0)
        and 64 * sign * (terms[sign < 0] - document.summary.prices[0]) > abs(terms[sign < 0])
        for sign in (1, -1)
        for site, card in enumerate(district.sites)
        if card.is_grid_connection and not district.is_shared_limit(site)
        for index, document in enumerate(day.documents)
        for *_, terms in signed.list_grid_terms(site, document.interval, document.height)
    )


def _report_line(bill, kind, verdict):
    verdict.fail("billed", f"{bill.name} has {sum_lines(bill, kind)} in line {kind} without a cause")


def _list_documents(period):
    """`period` is an interval's document or a final day."""
    return getattr(period, "documents", [period])


def check_penalties(ledger, periods, verdict):
    """`periods` must precede every ruling, which can charge any site."""
    flags = [(height, flag) for height, block in ledger.blocks.items() for flag in block.header.flags]
    failed = [solve for solve in ledger.solves.values() if solve.failure_cause in (INFEASIBLE, UNCONVERGED)]
    failed_intervals = {
        solve.first_interval + offset for solve in failed if not solve.is_retried for offset in range(HORIZON)
    }
    for period in periods:
        flagged_sites = {flag.site for height, flag in flags if height <= period.height}
        has_failed = any(document.interval in failed_intervals for document in _list_documents(period))
        # Only a ruling dismisses a gap. Late energy's refund may move between sites, but for rounding.
        moved_micros = sum(get_amount(bill, FEEDER_LOSS, None) for bill in period.bills)
        has_late_energy = any(sum_lines(bill, CORRECTION) for bill in period.bills)
        has_moved_refund = has_late_energy and abs(moved_micros) <= 100 * len(period.bills)
        for bill in period.bills:
            has_cause = {PENALTY: bill.site in flagged_sites, RESTITUTION: False, FAILED_SOLVE: has_failed}
            for kind, is_allowed in has_cause.items():
                if (amount_micros := sum_lines(bill, kind)) < 0 or (amount_micros and not is_allowed):
                    _report_line(bill, kind, verdict)
            if get_amount(bill, FEEDER_LOSS, None) and not has_moved_refund:
                _report_line(bill, FEEDER_LOSS, verdict)


def check_withdrawn_supply(district, positions, periods, verdict):
    """Sites that bought back supply at a scarce price pay at most the buyers' gain, and suppliers get it."""
    for period in periods:
        amounts_micros = np.array([sum_lines(bill, WITHDRAWN_SUPPLY) for bill in period.bills])
        has_withdrawn, gain_micros = np.zeros(len(amounts_micros), bool), 0
        for position in (positions[document.interval] for document in _list_documents(period)):
            old_w = np.zeros_like(position.power_w)
            for trade in position.trades:
                is_scarce = trade.site_prices >= district.scarcity_cap_micros_per_kwh
                has_withdrawn |= (is_scarce & (old_w < 0) & (trade.power_w > old_w)).any(1)
                old_w = trade.power_w
            values_micros = position.power_w * position.site_prices // QWH_PER_KWH
            gain_micros += (values_micros - position.traded_micros).clip(0).sum()
        has_supplied = np.array([bill.has_supplied for bill in period.bills])
        errors = {
            "charges a site that withdrew no supply": (amounts_micros[~has_withdrawn] > 0).any(),
            "compensates a site that supplied nothing": (amounts_micros[~has_supplied] < 0).any(),
            "charges more than the buyers gained": amounts_micros.clip(0).sum() > gain_micros,
            "compensates more than it charges": amounts_micros.sum() < 0,
        }
        for error in filter(errors.get, errors):
            verdict.fail("billed", f"line {WITHDRAWN_SUPPLY} of {period.name} {error}")
