"""The kinds of a bill's lines, and the formulas of those that follow from a site's own row and meter."""

from collections import Counter

import numpy as np

from tests.promises.checker.denied_changes import compute_charged_change
from tests.promises.checker.wire import QWH_PER_KWH

TRADE, DEVIATION, DEVIATION_ADDER, CORRECTION, FEEDER_LOSS, BALANCING, HELD = range(7)
RESTITUTION, PENALTY, RENT, DEFAULT, FAILED_SOLVE, MISSED_ROW, FEEDER_SHORTFALL = range(8, 15)
SILENT_PREMIUM, WITHDRAWN_SUPPLY, PEAK_CHARGE, ADJUSTMENT, UTILITY_INVOICE, DENIAL = range(15, 21)
OVERRUN, UNMETERED = range(21, 23)
MARKETS = (0, 1)
# Each is a kind and a market. No campaign records an adjustment or a utility's invoice.
OWN_KEYS = {(kind, market) for kind in (DEVIATION, DEVIATION_ADDER, MISSED_ROW, DENIAL) for market in MARKETS}
# A final bill repeats the sums of these.
KEPT_KEYS = {(TRADE, 0), (TRADE, 1), (PENALTY, None), (DENIAL, None), (DEFAULT, None)}
PROVISIONAL_KEYS = OWN_KEYS | KEPT_KEYS | {(FAILED_SOLVE, None), (WITHDRAWN_SUPPLY, None)}
FINAL_KEYS = (
    PROVISIONAL_KEYS
    | {(kind, market) for kind in (CORRECTION, FEEDER_LOSS) for market in MARKETS}
    | {(kind, None) for kind in (FEEDER_LOSS, RENT, BALANCING, FEEDER_SHORTFALL, PEAK_CHARGE, RESTITUTION)}
    | {(RENT, 0), (FEEDER_SHORTFALL, 0), (OVERRUN, 0), (UNMETERED, 0)}
)


def sum_lines(bill, *kinds):
    """Without `kinds`, return the bill's total."""
    return sum(amount_micros for kind, _, amount_micros in bill.lines if kind in kinds or not kinds)


def get_amount(bill, kind, market):
    return sum(line[2] for line in bill.lines if (line[0], line[1]) == (kind, market))


def check_lines(bill, expected_micros, verdict):
    """`expected_micros` is by kind and market."""
    for (kind, market), amount_micros in expected_micros.items():
        if (billed_micros := get_amount(bill, kind, market)) != amount_micros:
            text = f"{bill.name} has {billed_micros} in line {kind} of market {market}"
            verdict.fail("billed", f"{text}, expected {amount_micros}")


def check_kinds(bill, allowed_keys, verdict):
    for kind, market, _ in bill.lines:
        if (kind, market) not in allowed_keys:
            verdict.fail("billed", f"{bill.name} may not have line {kind} of market {market}")


def get_prices(summary, bill):
    return np.array((bill.feeder_prices or summary)[0])


def compute_premiums(district, summary, prices):
    """Return by market the price less its reference, or 0 if the price is usual."""
    references = np.array(summary.reference_prices)
    premiums = prices - references
    return premiums * (abs(premiums) > abs(references) // 2 + district.deviation_adder_micros_per_kwh)


def has_row(district, summary, site):
    return not (district.sites[site].is_grid_connection or summary.is_unplanned or summary.is_fee_waived)


def compute_own_lines(district, summary, position, bill, metered_wh, is_blackout):
    """Return by item of OWN_KEYS the amount for `metered_wh` in the interval of the provisional `bill`."""
    site, prices, row_w = bill.site, get_prices(summary, bill), np.array(bill.scheduled_w)
    is_bound, power_w = has_row(district, summary, site), 4 * np.array(metered_wh)
    # A shared limit has no account, and its price bounds the fee.
    deviation_qwh = (power_w - row_w) * (not district.is_shared_limit(site))
    adders = np.full(2, district.deviation_adder_micros_per_kwh)
    if district.shared_limit:
        adders[0] = min(adders[0], abs(prices[0]))
    # Power beyond a cut row, in the row's direction, costs no fee.
    is_free = is_blackout | (position.is_cut[site] & (np.sign(deviation_qwh) * row_w >= 0))
    missed_qwh = (-deviation_qwh).clip(row_w.clip(max=0), row_w.clip(0))
    products = {
        DEVIATION: deviation_qwh * prices,
        DEVIATION_ADDER: abs(deviation_qwh) * ~is_free * adders * is_bound,
        MISSED_ROW: (
            missed_qwh * compute_premiums(district, summary, get_prices(summary, bill)) * is_bound
        ).clip(0),
        DENIAL: 0 * prices,
    }
    if site in position.deniers and (certified := position.certified):
        change_w = compute_charged_change(site, certified, position, power_w)
        products[DENIAL] = (change_w * (certified.site_prices[site] - prices)).clip(0)
    return Counter({(kind, market): int(products[kind][market]) // QWH_PER_KWH for kind, market in OWN_KEYS})
