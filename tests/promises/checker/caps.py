"""The cap on a site that has not delivered what it promised."""

import numpy as np

MISS_COUNT = 3
MIN_TESTED_PERCENT_OF_CONNECTION = 10
MARGIN_PERCENT = 25


def compute_cap_w(district, bills, site, height):
    """Return the lower and upper limits by market at `height`: infinite unless three promises were missed."""
    # These arrays are by market and direction: draw, then supply.
    connection_w = np.array(district.sites[site].bounds)
    metered_range_w, miss_counts = np.zeros((2, 2, 2), np.int64)
    deliveries_w = [metered_range_w]
    for bill in (document.bills[site] for document in bills if document.height <= height):
        promised_w = _split_directions(bill.scheduled_w)
        delivered_w = 4 * _split_directions(bill.metered_wh) * (not bill.is_estimated)
        deliveries_w.append(delivered_w)
        metered_range_w = np.maximum(metered_range_w, delivered_w)
        is_tested = 100 * promised_w >= MIN_TESTED_PERCENT_OF_CONNECTION * connection_w
        is_tested[:, 0] &= (promised_w > _add_margin(metered_range_w, connection_w))[:, 0]
        miss_counts += is_tested & (2 * delivered_w < promised_w) & (not bill.is_estimated)
    cap_w = _add_margin(np.max(deliveries_w[-MISS_COUNT:], 0), connection_w)
    cap_w = np.where(miss_counts >= MISS_COUNT, cap_w, np.inf)
    return -cap_w[:, 1], cap_w[:, 0]


def _split_directions(net_by_market):
    return np.outer(net_by_market, (1, -1)).clip(0)


def _add_margin(range_w, connection_w):
    return range_w + (range_w * MARGIN_PERCENT + connection_w) // 100
