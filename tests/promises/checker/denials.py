"""A site that has kept a plan provisional pays the worse of two prices, and the other members get that."""

import math
from collections import defaultdict, namedtuple

import numpy as np

from tests.promises.checker.denied_changes import compute_charged_change
from tests.promises.checker.lines import DENIAL, get_amount
from tests.promises.checker.wire import QWH_PER_KWH

# `height` has traded the plan that makes it due.
Surcharge = namedtuple("Surcharge", "height site min_micros max_micros")


class Surcharges(list):
    """Each amount is a range, since no bill may state the cap of a scarce price, or a usual price."""

    def __init__(self, district):
        super().__init__()
        self._max_usual_price = district.scarcity_cap_micros_per_kwh
        # By interval and site.
        self._gains_micros = defaultdict(lambda: defaultdict(int))

    def add_plan(self, height, deniers, replacements, final_trades, pending_intervals):
        """`replacements`, by interval, and `final_trades` have pairs of an interval's old and new position.

        In `replacements` the old one is provisional, and the new one is None if that trade stands.
        In `final_trades` the old one is final or None. The next plan replaces `pending_intervals`.
        """
        for interval, (old, new) in replacements.items():
            other, billed = (old, new) if new else (old.certified, old)
            for site in np.flatnonzero(old.denied_w.any(1)).tolist() if new else old.deniers:
                change_w = (
                    old.denied_w[site]
                    if new
                    else compute_charged_change(site, old.certified, old, old.published_w[site])
                )
                self._gains_micros[interval][site] += self._bound_gain_micros(site, change_w, other, billed)
        if not final_trades:
            return
        sums_micros = defaultdict(int)
        for interval in self._gains_micros.keys() - pending_intervals:
            for site, gain_micros in self._gains_micros.pop(interval).items():
                sums_micros[site] += gain_micros
        due_micros = [*sums_micros.items()]
        for site in deniers:
            gains_micros = (
                self._bound_gain_micros(
                    site, compute_charged_change(site, old, new, new.power_w[site]), old, new
                )
                for old, new in final_trades
            )
            due_micros.append((site, sum(gains_micros)))
        self.extend(Surcharge(height, site, *item.clip(0)) for site, item in due_micros)

    def _bound_gain_micros(self, site, change_w, other, billed):
        """Return what `change_w` costs at the prices of `other`, or else the usual ones, beyond `billed`."""
        if change_w.any() and not (billed.is_exact and (other is None or other.is_exact)):
            return np.array((-math.inf, math.inf))
        prices = (
            other.site_prices[site] if other else np.outer((-1, 1), np.sign(change_w)) * self._max_usual_price
        )
        return (change_w * (prices - billed.site_prices[site]) // QWH_PER_KWH).sum(-1) + np.zeros(2)


def check_surcharges(district, positions, documents, verdict):
    """The first bill after a surcharge has become due charges it."""
    is_member, first_height = np.array([not site.is_grid_connection for site in district.sites]), 0
    for document in documents:
        due = [item for item in positions.surcharges if first_height < item.height <= document.height]
        first_height = document.height
        min_micros, max_micros = np.zeros((2, len(district.sites)))
        for item in due:
            min_micros[item.site] += item.min_micros
            max_micros[item.site] += item.max_micros
        amounts_micros = np.array([get_amount(bill, DENIAL, None) for bill in document.bills])
        is_charged = (amounts_micros > 0) | (min_micros > 0)
        verdict.count("surcharges", int(is_charged.sum()))
        weights_w = (
            abs(np.array([bill.scheduled_w for bill in document.bills])).sum(1) * is_member * ~is_charged
        )
        shares_micros = -amounts_micros.clip(0).sum() * (weights_w / max(weights_w.sum(), 1))
        # The rate is rounded to 1 micro per kWh, and the share to 1 micro.
        errors_micros = (weights_w / QWH_PER_KWH + 1) * (shares_micros < 0)
        min_micros = np.where(is_charged, min_micros, shares_micros - errors_micros)
        max_micros = np.where(is_charged, max_micros, shares_micros + errors_micros)
        for site in np.flatnonzero((amounts_micros < min_micros) | (amounts_micros > max_micros)):
            text = f"{document.bills[site].name} has a denial line of {amounts_micros[site]}"
            verdict.fail("billed", f"{text}, expected {min_micros[site]:.0f} to {max_micros[site]:.0f}")
