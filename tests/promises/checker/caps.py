"""The ranges within which a site that has lied may be held."""

import numpy as np

MISS_SCORE = 8
MIN_TESTED_PERCENT_OF_CONNECTION = 10
MARGIN_PERCENT = 25
# The rounding of a projected mean, with its margin.
PROJECTION_ERROR_W = 8


def compute_cap_w(district, bills, site, height):
    """Return the lower and upper limits by market: infinite unless the site keeps missing its rows."""
    # These arrays are by market and direction: draw, then supply.
    connection_w = np.array(district.sites[site].bounds)
    delivered_w, scores = np.zeros((2, 2, 2), np.int64)
    for bill in _list_bills(bills, site, height):
        promised_w = _split_directions(bill.scheduled_w)
        is_missed = False
        if not bill.is_estimated:
            delivered_w = 4 * _split_directions(bill.metered_wh)
            is_tested = 100 * promised_w >= MIN_TESTED_PERCENT_OF_CONNECTION * connection_w
            is_missed = is_tested & (2 * delivered_w < promised_w)
        scores = (scores + np.where(is_missed, MISS_SCORE, -1)).clip(0)
    cap_w = np.where(scores > 2 * MISS_SCORE, _add_margin(delivered_w, connection_w), np.inf)
    return -cap_w[:, 1], cap_w[:, 0]


def widen_cap_w(district, cap_w, row, current_w, projected_w):
    """Return `cap_w` with the part of the current interval's row that the meter projects.

    Within the rounding of that projection, the limit is the extreme of `row`.
    """
    shown_w = np.minimum(_split_directions(current_w), _split_directions(projected_w))
    shown_w = _add_margin(shown_w, np.array(district.sites[row.site].bounds))
    extremes_w = np.stack((row.power_w.max(1), -row.power_w.min(1)), 1)
    shown_w = extremes_w.clip(shown_w - PROJECTION_ERROR_W, shown_w + PROJECTION_ERROR_W)
    return np.minimum(cap_w[0], -shown_w[:, 1]), np.maximum(cap_w[1], shown_w[:, 0])


def compute_metered_range_w(district, bills, previous_row, height):
    """Return the limits of a site without credit. In its first day, its last row counts as metered."""
    measured = [bill for bill in _list_bills(bills, previous_row.site, height) if not bill.is_estimated]
    powers_w = [4 * np.array(bill.metered_wh) for bill in measured]
    powers_w += list(previous_row.power_w.T) if len(measured) < len(previous_row.power_w.T) else []
    connection_w = np.array(district.sites[previous_row.site].bounds)
    range_w = _add_margin(np.max(list(map(_split_directions, powers_w)), 0), connection_w)
    return -range_w[:, 1], range_w[:, 0]


def _list_bills(documents, site, height):
    return [document.bills[site] for document in documents if document.height <= height]


def _split_directions(net_by_market):
    return np.outer(net_by_market, (1, -1)).clip(0)


def _add_margin(range_w, connection_w):
    return range_w + (range_w * MARGIN_PERCENT + connection_w) // 100
