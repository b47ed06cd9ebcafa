"""The kinds of a bill's lines, and the prices that several of them use."""

import numpy as np

TRADE, DEVIATION, DEVIATION_ADDER, CORRECTION, FEEDER_LOSS, BALANCING, HELD = range(7)
RESTITUTION, PENALTY, RENT, DEFAULT, FAILED_SOLVE, MISSED_ROW, FEEDER_SHORTFALL = range(8, 15)
SILENT_PREMIUM, WITHDRAWN_SUPPLY, PEAK_CHARGE = range(15, 18)


def sum_lines(bill, *kinds):
    return sum(amount_micros for kind, _, amount_micros in bill.lines if kind in kinds)


def get_amount(bill, kind, market):
    return sum(line[2] for line in bill.lines if (line[0], line[1]) == (kind, market))


def check_lines(bill, expected_micros, verdict):
    """`expected_micros` is by kind and market."""
    for (kind, market), amount_micros in expected_micros.items():
        if (billed_micros := get_amount(bill, kind, market)) != amount_micros:
            verdict.fail(
                "billed",
                f"site {bill.site}'s bill for interval {bill.interval} has {billed_micros} "
                f"in line {kind} of market {market}, expected {amount_micros}",
            )


def get_prices(summary, bill):
    return np.array((bill.feeder_prices or summary)[0])


def compute_premiums(district, summary, bill):
    """Return by market the price less its reference, or 0 if the price is usual."""
    references = np.array(summary.reference_prices)
    premiums = get_prices(summary, bill) - references
    return premiums * (abs(premiums) > abs(references) // 2 + district.deviation_adder_micros_per_kwh)
