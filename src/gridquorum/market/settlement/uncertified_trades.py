"""The prices of what a provisional plan has dispatched, chosen so that nobody gains by denying a certificate.

A provisional plan binds the set-points, but does not trade. The next certified plan trades the change since
the last certified rows, at its own prices. An interval that begins before then trades that change at the
provisional plan's prices.

A *denier* is a site whose bids have kept the plan from being certified, or that was late or silent. The other
sites' rows are their best answers to the provisional prices. So a denier could have had the same plan and
prices with a certificate, by bidding its row as a fixed one. Denial only adds an option on a second price:
the last certified one, or the next. A denier therefore trades at the worse of the two, and the surcharge goes
to the balancing pool.
"""

from collections.abc import Sequence

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


class Denial(Record, frozen=True):
    """One denier in one interval. Tuples are by market."""

    site: int
    certified_row_w: tuple[int, ...]
    # Its billed prices in the plan that does not set the interval's: the provisional plan if a certified one
    # has followed it, and otherwise the last certified plan.
    other_prices: tuple[int, ...]


def list_denials(
    sites: Sequence[int], certified_rows_w: Int64Array, other_prices: Int64Array
) -> list[Denial]:
    """The arrays are by site and market."""
    return [
        Denial(site, tuple(certified_rows_w[site].tolist()), tuple(other_prices[site].tolist()))
        for site in sites
    ]


def charge_denials(denials: Sequence[Denial], power_w: Int64Array, prices: Int64Array) -> list[Posting]:
    """Return the surcharges on the change to `power_w`, which is billed at `prices`. Both are by site.

    `power_w` is the provisional plan's row if a certified plan has followed. Otherwise it is the metered
    power, so that a denier cannot deviate at a price which it has kept from converging.
    """
    amounts_micros = np.zeros_like(power_w)
    for denial in denials:
        change_w, differences = (
            power_w[denial.site] - denial.certified_row_w,
            denial.other_prices - prices[denial.site],
        )
        amounts_micros[denial.site] += compute_values(change_w, differences).clip(0)
    return [Posting(LineKind.PENALTY, market, amounts_micros[:, market]) for market in range(MARKET_COUNT)]
