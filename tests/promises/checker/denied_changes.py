"""Splits a provisional change into what a site has made in plans that it has denied, and in others."""

import numpy as np


def compute_denied_changes(deniers, final, previous, power_w):
    """Return `denied_w` after a plan with `power_w` has replaced the trade from `final` to `previous`.

    Those two are one, or both None, if there is no such trade.
    """
    earlier_w = 0 * power_w + (0 if previous is final else previous.denied_w)
    final_w = final.power_w if final else 0
    previous_w = final_w if previous is final else previous.published_w
    # The smaller of the steps from the last row and from the earlier denied changes, if both have one sign.
    steps_w = np.sort([0 * power_w, power_w - previous_w, power_w - final_w - earlier_w], 0)[1]
    return earlier_w + steps_w * np.isin(np.arange(len(power_w)), deniers)[:, None]


def compute_charged_change(site, final, position, power_w):
    """Return the part of a denier's change from `final` to `power_w` that is not from others' plans."""
    final_w = final.power_w[site] if final else 0
    inherited_w = position.published_w[site] - final_w - position.denied_w[site]
    return np.sort([0 * power_w, power_w - final_w, power_w - final_w - inherited_w], 0)[1]
