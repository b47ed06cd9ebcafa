"""A silent grid connection's row is what its signed tariff would choose at the published prices."""

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire

# The accuracy of a price, as in docs/performance.md.
PRICE_ERROR_FRACTION, MIN_PRICE_ERROR_MICROS = 0.05, 3000
MAX_MARGIN_DIVISOR = 10


def compute_offered_range_w(district, ledger, signed, solve, site):
    """Return the lowest and the highest electricity of the site's row by interval; None without an offer."""
    if (limits_w := signed.find_offered_limits_w(site, solve)) is None:
        return None
    summary = decode(ledger.get_schedule_leaves(solve.last_height)[0])
    intervals = range(solve.first_interval, solve.first_interval + wire.HORIZON)
    terms = [signed.list_grid_terms(site, interval, solve.terms_height)[-1][2] for interval in intervals]
    tariff_prices = np.transpose([item[:2] for item in terms])
    if solve.is_correction:
        limits_w[:, 0] = signed.find_contract_w(site, solve)
    margins_w = next((item[2:4] for item in summary[6] if item[:2] == [None, 0]), (0, 0))
    margins_w = np.minimum(np.array(margins_w)[:, None], limits_w // MAX_MARGIN_DIVISOR)
    if solve.is_correction:  # No block shows a correction's own margin.
        margins_w[:, 0] = limits_w[:, 0] // MAX_MARGIN_DIVISOR
    shifts_w = (wire.decode_vector(solve.shift)[0] * np.array([[-1], [1]])).clip(0)
    lower_w, upper_w = signed.get_bounds_w(site, solve.terms_height)
    full_import_w, full_export_w = (limits_w - margins_w - shifts_w).clip(0, [-lower_w[0], upper_w[0]])
    if terms[0][4]:  # A peak charge can keep the import at any power from the base peak on.
        full_import_w = np.minimum(full_import_w, [item[4].base_w for item in terms])

    prices = np.roll(wire.convert_prices(summary[2])[0], summary[1] - solve.first_interval)
    errors = np.maximum(PRICE_ERROR_FRACTION * abs(prices), MIN_PRICE_ERROR_MICROS)
    import_prices, export_prices = tariff_prices[0], tariff_prices.min(0)
    lowest_costs = highest_costs = import_prices, export_prices
    if signed.has_price_range(site, solve):
        lowest_costs, highest_costs = (export_prices,) * 2, (import_prices,) * 2
    # Between its two prices, the row is what the site's other devices draw.
    idle_w = np.array([item[6] - item[5] for item in terms]).clip(-full_import_w, full_export_w)
    lowest_w, highest_w = (
        np.select([edge > cost for cost in costs], [-import_w, idle_w], export_w)
        for edge, costs, import_w, export_w in (
            (prices + errors, lowest_costs, limits_w[0], full_export_w),
            (prices - errors, highest_costs, full_import_w, limits_w[1]),
        )
    )
    range_w = np.array([lowest_w - district.tolerance_w, highest_w + district.tolerance_w])
    range_w = range_w.clip(-limits_w[0], limits_w[1])
    if excess_price := signed.get_excess_price(site, solve):
        range_w[0] = np.where(prices + errors > import_prices + excess_price, lower_w[0], range_w[0])
        range_w[1] = np.where(prices - errors < export_prices - excess_price, upper_w[0], range_w[1])
    range_w[:, 1:] *= not solve.is_amendment
    return range_w


def is_within_range(power_w, range_w):
    return range_w is not None and ((range_w[0] <= power_w) & (power_w <= range_w[1])).all()
