"""Keeps the answers to abandoned blocks out of a solve; see protocol/early_requests.py."""

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array


class RoundViews(Record, frozen=True):
    solve: int = 0
    # From round 1 on: the view of the block that opened the round on this chain.
    views: tuple[int, ...] = ()

    @property
    def open_view(self) -> int:
        return self.views[-1] if self.views else 0

    def record_round(self, solve: int, round_number: int, view: int) -> "RoundViews":
        """The block of `view` has left this round open."""
        views = self.views if solve == self.solve else ()
        return RoundViews(solve, views + (view,) * (round_number - len(views)))

    def find_abandoned(self, solves: Int64Array, rounds: Int64Array, views: Int64Array) -> Mask:
        """Return the bids of this solve that name another view than the one which opened their round."""
        expected_views = np.array((0, *self.views, 0), np.int64).take(rounds, mode="clip")
        is_abandoned: Mask = (solves == self.solve) & (views != 0) & (views != expected_views)
        return is_abandoned
