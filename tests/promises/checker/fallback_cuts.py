"""A held site's fallback is cut only in untraded intervals, and only if a limit or the balance needs that."""

import numpy as np

from tests.promises.checker import wire
from tests.promises.checker.offers import MAX_MARGIN_DIVISOR


def compute_fallback_cuts_w(district, ledger, signed, solve, rows, previous_rows):
    """Return by site, market and interval what `rows` have been cut by; 0 where no cut is allowed."""
    power_w = np.array([row.power_w for row in rows])
    cuts_w, is_needed = np.zeros_like(power_w), np.zeros(power_w.shape[:2], bool)
    is_member = np.array([not site.is_grid_connection for site in district.sites])
    for row in rows:
        if not (row.round or solve.is_correction) and row.is_cut.any():
            previous_row = previous_rows[row.site] if previous_rows else None
            cuts_w[row.site] = _measure_cut_w(signed, solve, row, previous_row)
    if not cuts_w.any():
        return cuts_w
    for is_behind, market, limits_w in _list_limits(district, signed, solve, is_member):
        cut_w = cuts_w[is_behind, market].sum(0)
        flow_w = power_w[is_behind, market].sum(0) + cut_w
        max_draw_w, max_supply_w = limits_w - limits_w // MAX_MARGIN_DIVISOR
        # A store can move the overload to any other interval of the cut.
        is_overloaded = ((cut_w > 0) & (flow_w > max_draw_w)) | ((cut_w < 0) & (-flow_w > max_supply_w))
        is_needed[is_behind, market] |= is_overloaded.any()
    is_exhausted = _find_exhausted_markets(district, ledger, signed, solve, rows)
    is_needed |= _find_unbalanced_markets(signed, solve, rows, cuts_w) & is_exhausted
    return cuts_w * is_needed[..., None]


def _find_exhausted_markets(district, ledger, signed, solve, rows):
    """Return the markets whose price has passed the cap in a round, or in which no bidder can trade.

    Bids show no room for which the prices have not asked.
    """
    headers = map(ledger.get_header, range(solve.deadline_height, solve.last_height))
    prices = np.array([wire.convert_prices(header.outcome[0]) for header in headers])
    has_bidder = np.zeros(2, bool)
    for row in rows:
        if row.round:
            has_bidder |= np.any(signed.get_bounds_w(row.site, solve.terms_height), (0, 2))
    return (np.abs(prices).max((0, 2)) > district.price_cap_micros_per_kwh) | ~has_bidder


def _find_unbalanced_markets(signed, solve, rows, cuts_w):
    """Return the markets without a grid that responds, in which no bids have left room for the uncut rows."""
    room_w, signs = np.zeros(cuts_w.shape[1:]), np.sign(cuts_w.sum(0))
    for row in rows:
        if row.round:
            room_w += ((row.power_w - np.array(signed.list_bids_w(row.site, solve))) * signs).max(0)
        if signed.find_tariff_limits_w(row.site, solve) is not None and not cuts_w[row.site, 0].any():
            room_w[0] = np.inf
    return (room_w < np.abs(cuts_w.sum(0))).any(1)


def _measure_cut_w(signed, solve, row, previous_row):
    held_w = signed.compute_held_w(row, previous_row, solve.terms_height)
    held_w = held_w.clip(*signed.get_bounds_w(row.site, solve.terms_height))
    is_cut = row.is_cut & (row.power_w == row.power_w.clip(held_w.clip(max=0), held_w.clip(0)))
    if previous_row:
        is_cut &= np.arange(-wire.HORIZON, 0) >= previous_row.first_interval - row.first_interval
    return (held_w - row.power_w) * is_cut


def _list_limits(district, signed, solve, is_member):
    """Yield each limit's sites as a mask, its market, and its draw and supply limit by interval."""
    for feeder, market in district.feeder_limits_w:
        is_behind = district.find_covered_sites(feeder)[:, market]
        yield is_behind, market, signed.compute_feeder_limits_w(feeder, market, solve)
    for site in np.flatnonzero(~is_member).tolist():
        if (limits_w := signed.find_tariff_limits_w(site, solve)) is not None:
            yield is_member, 0, limits_w
