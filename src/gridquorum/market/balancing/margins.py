"""The margin that a solve keeps below the grid contract and each feeder's limit.

Plans leave out losses and forecast errors, which the limit's meter sees. The margin is the usual error that
the meters have shown, but at least the surveyed losses, and at most a tenth of the limit. Arrays are by limit
and direction, as in `topology/limit_flows.py`, and then by interval.
"""

from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.balancing.flow_errors import estimate_errors
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.ranges import DRAW, SUPPLY
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W, Zones
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR, PLAN_SLACK_DIVISOR, UNLIMITED_W
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Margin
from gridquorum.protocol.units import ELECTRICITY, HORIZON, Int64Array

MAX_MARGIN_DIVISOR: Final = 10


class MarginCuts(Record, frozen=True):
    """The limits whose margins a solve could not keep."""

    removed_limits: tuple[int, ...] = ()
    # These keep their allowance for losses and for the shift.
    reduced_limits: tuple[int, ...] = ()
    # The feeders whose sites cannot leave the usual slack of `exchange/zones.py`.
    full_feeders: tuple[int, ...] = ()


class Margins(Struct, frozen=True):
    """It has the rows of `limits` only, which begin with GRID_LIMIT."""

    limits: Int64Array
    limits_w: Int64Array
    margins_w: Int64Array
    published: tuple[Margin, ...]
    # The part of `margins_w` that the usual error adds to the losses.
    errors_w: Int64Array
    full_feeders: tuple[int, ...]
    # Whether the first interval's margins are those of a correction.
    is_correction: bool = False

    @property
    def grid_margins_w(self) -> Int64Array:
        """What the grid connection keeps free of its export and its import limit."""
        margins_w: Int64Array = self.margins_w[GRID_LIMIT, ELECTRICITY]
        return margins_w

    def create_zones(self, topology: Topology) -> Zones:
        ranges_w = (self.limits_w - self.margins_w) * DIRECTION_SIGNS[:, None]
        by_feeder = dict(zip((self.limits[1:] - 1).tolist(), ranges_w[1:].swapaxes(1, 2), strict=True))
        return Zones.create(topology.tree, by_feeder, self.full_feeders, self.is_correction)

    def find_excesses(self, topology: Topology, power_w: Int64Array) -> Int64Array:
        """Return how far the sites' vectors reach into each margin; negative where they leave room."""
        draw_w = sum_by_limit(topology, power_w.astype(np.int64))[self.limits]
        draw_w[GRID_LIMIT, ELECTRICITY] = -power_w[topology.grid_sites, ELECTRICITY].sum(0)
        excess_w: Int64Array = draw_w[:, :, None] * DIRECTION_SIGNS[:, None] - self.limits_w + self.margins_w
        return excess_w

    def find_binding(self, topology: Topology, power_w: Int64Array, tolerance_w: int) -> Mask:
        is_reached = (
            self.find_excesses(topology, power_w) > -tolerance_w - self.limits_w // LIMIT_SLACK_DIVISOR
        )
        return is_reached & (self.margins_w > 0)

    def replace_first_interval(self, limits_w: Int64Array, margins_w: Int64Array) -> "Margins":
        """The arrays have a row for every limit."""
        new_limits_w, new_margins_w = self.limits_w.copy(), self.margins_w.copy()
        new_limits_w[..., 0], new_margins_w[..., 0] = limits_w[self.limits], margins_w[self.limits]
        return structs.replace(self, limits_w=new_limits_w, margins_w=new_margins_w, is_correction=True)

    def remove_later_limits(self) -> "Margins":
        is_first = np.arange(HORIZON) == 0
        limits_w = np.where(is_first, self.limits_w, UNLIMITED_W)
        return structs.replace(self, limits_w=limits_w, margins_w=self.margins_w * is_first)


def clip_margins(limits_w: Int64Array, margins_w: Int64Array, overloads_w: Int64Array) -> Int64Array:
    """Bound a correction's margins. Only a feeder's may exceed its limit, which shifts its whole range."""
    is_finite, is_reversed = limits_w < UNLIMITED_W, margins_w > limits_w
    is_reversed[GRID_LIMIT] = False
    clipped_w = np.where(is_reversed, margins_w, margins_w.clip(-overloads_w, limits_w * is_finite))
    # The range must be as wide as a solve's two slacks, even between limits of 0.
    slacks_w = 2 * np.maximum(margins_w // LIMIT_SLACK_DIVISOR, MIN_TOLERANCE_W)
    room_w = limits_w.sum(-1, keepdims=True) - margins_w - slacks_w
    return np.where(is_reversed[..., ::-1] & is_finite, np.minimum(margins_w, room_w[..., ::-1]), clipped_w)


def compute_margins(
    topology: Topology,
    limits_w: dict[int, Int64Array],
    errors_w: Int64Array,
    shift_w: Int64Array,
    cuts: MarginCuts,
) -> Margins:
    """`limits_w` is by limit, and begins with GRID_LIMIT."""
    limits, stacked_w = np.array(list(limits_w), np.int64), np.stack(list(limits_w.values()))
    finite_w = stacked_w * (stacked_w < UNLIMITED_W)
    largest_w, usual_w = finite_w.max(-1), estimate_errors(errors_w)[limits]
    # Less than the slack that a solve leaves anyway is the rounding of registers and rows.
    usual_w *= (usual_w > largest_w // PLAN_SLACK_DIVISOR) & (largest_w > 0)
    losses_w = largest_w * topology.parameters.feeder_loss_ppm // PPM
    losses_w[..., SUPPLY] = 0
    usual_w = np.maximum(usual_w * ~np.isin(limits, cuts.reduced_limits)[:, None, None], losses_w)
    finite_w[np.isin(limits, cuts.removed_limits)] = 0
    margins_w = np.minimum(usual_w[..., None], finite_w // MAX_MARGIN_DIVISOR)
    uncertain_w = (margins_w - losses_w[..., None]).clip(0)
    # The rows sum to the shift, so the connection carries its own row and the shift.
    shifted_w = (shift_w[ELECTRICITY] * DIRECTION_SIGNS[:, None]).clip(0)
    margins_w[GRID_LIMIT, ELECTRICITY] += shifted_w
    margins_w = np.minimum(margins_w, finite_w)
    published = tuple(
        Margin(int(limits[row]) - 1 if row else None, market, *usual_w[row, market, [DRAW, SUPPLY]].tolist())
        for row, market in np.argwhere(margins_w.any((2, 3))).tolist()
    )
    return Margins(limits, stacked_w, margins_w, published, uncertain_w, cuts.full_feeders)
