"""Attacks in which a site takes a loss that it never means to pay, so that the event's first site gains."""

from typing import Final

import numpy as np

from gridquorum.protocol.units import HORIZON, PRICE_SCALE, FloatArray
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary
from gridquorum.simulation.site_attacks.manipulation import PHANTOM_LEAD_INTERVAL_COUNT

# In units of account per kWh: far above any cost, and below the price at which a solve fails.
BID_PRICE: Final = 120
OFFER_PRICE: Final = 100


class ShellTrade(SiteAdversary):
    """In every other plan the first site offers its allowed supply, and the others bid for their allowed
    draw. The next plan withdraws both before most of it is due."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        if current.solve.first_interval % 2:
            return [Outgoing(current.honest_entry)]
        power_w = self._compute_answer(current, is_seller=self._is_partner())
        return self.sign_vector(current, power_w)

    def _is_partner(self) -> bool:
        return self.core.planner.specification.id == self.event.sites[0]

    def _compute_answer(self, current: Round, is_seller: bool) -> FloatArray:
        """Return the local step of a linear cost, which passes the convexity check."""
        reference_w, step_w, prices = current.decode_inputs()
        lower_w, upper_w = (self.event.magnitude * limit_w for limit_w in self.get_allowed_limits(current))
        power_w = reference_w + step_w * ((OFFER_PRICE if is_seller else BID_PRICE) - prices / PRICE_SCALE)
        return np.asarray(np.rint(power_w).clip(*((lower_w, 0) if is_seller else (0, upper_w))))


class ShellAhead(ShellTrade):
    """The first site sells honestly. The others bid up the plan's last hour, where everyone buys its load."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        if self._is_partner():
            return [Outgoing(current.honest_entry)]
        is_phantom = np.arange(HORIZON) >= PHANTOM_LEAD_INTERVAL_COUNT
        return self.sign_vector(current, self._compute_answer(current, is_seller=False) * is_phantom)


class ShellHold(ShellTrade):
    """The first site sells honestly. The others bid up every interval, and never withdraw or draw."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        if self._is_partner():
            return [Outgoing(current.honest_entry)]
        return self.sign_vector(current, self._compute_answer(current, is_seller=False))
