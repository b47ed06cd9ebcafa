"""Attacks through the entries that outlast a solve."""

import numpy as np

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payloads import BoundsChange, Fallback, SolveRequest
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary


class FalseFallback(SiteAdversary):
    """Signs its maximum draw as its fallback and never bids, so that it is held at that."""

    def begin_solve(self, current: Round) -> list[Outgoing]:
        power_w = encode_power_vector(np.broadcast_to(self.upper_w, VECTOR_SHAPE))
        fallback = Fallback(self.core.site, self.core.take_sequence(), current.solve.first_interval, power_w)
        return [Outgoing(self.core.sign_payload(fallback))]

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return []

    def replace_declaration(self, entry: Entry) -> list[Outgoing]:
        return []


class FlipBounds(SiteAdversary):
    """Signs away its supply limits in every other interval, and obeys whichever bounds are in force."""

    def begin_solve(self, current: Round) -> list[Outgoing]:
        electricity, heat = self.core.genesis.sites[self.core.site].bounds
        if current.solve.first_interval % 2:
            electricity, heat = Bounds(electricity.max_draw_w, 0), Bounds(heat.max_draw_w, 0)
        change = BoundsChange(self.core.site, self.core.take_sequence(), (electricity, heat))
        return [Outgoing(self.core.sign_payload(change))]

    def replace_declaration(self, entry: Entry) -> list[Outgoing]:
        """A fallback with supply could exceed the narrowed bounds."""
        return [] if isinstance(entry.payload, Fallback) else [Outgoing(entry)]


class RequestFlood(SiteAdversary):
    """Asks for another solve with every bid, since an open solve takes in only the first requests."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        request = self.core.sign_payload(SolveRequest(self.core.site, self.core.take_sequence()))
        return [Outgoing(current.honest_entry), Outgoing(request)]
