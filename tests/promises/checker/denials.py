"""A site that has kept a plan provisional pays the worse of two prices, and the other members get that."""

import numpy as np

from tests.promises.checker.lines import DENIAL, get_amount
from tests.promises.checker.wire import QWH_PER_KWH


def check_surcharges(district, positions, documents, verdict):
    """The first bill after the trade that replaces a provisional one has the surcharge."""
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
