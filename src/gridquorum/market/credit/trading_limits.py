"""The limits that the meter history sets on one solve's bids. Arrays are ranges, as in conduct.py.

Every request carries its site's limits, so an honest agent never violates them.
"""

from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arithmetic import PPM
from gridquorum.market.arrays import Mask
from gridquorum.market.credit import conduct as conduct_rules
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.credit.conduct import (
    DRAW,
    MAX_MISS_COUNT,
    SUPPLY,
    Conduct,
    add_margin,
    measure_range,
)
from gridquorum.market.members.topology import Topology
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import SiteLimits
from gridquorum.protocol.units import HORIZON, Int32Array, Int64Array

# A shorter history has not seen every time of day, so bids beyond it need no notice.
MIN_HISTORY_INTERVAL_COUNT: Final = HORIZON
PLAN_HOURS: Final = 24


class TradingLimits(Struct, frozen=True, dict=True):
    # No bid may exceed this range, and a bid beyond `unannounced_w` needs a notice.
    allowed_w: Int64Array
    unannounced_w: Int64Array
    # What the site's past makes plausible. It limits only the suspects of an infeasible solve.
    plausible_w: Int64Array
    # The most at which a silent or contained site is held.
    held_w: Int64Array

    @cached_property
    def by_site(self) -> list[SiteLimits]:
        return [
            SiteLimits(_create_bounds(allowed_w), _create_bounds(unannounced_w))
            for allowed_w, unannounced_w in zip(
                self.allowed_w.tolist(), self.unannounced_w.tolist(), strict=True
            )
        ]

    def find_violations(self, power_w: Int32Array, has_notice: Mask) -> tuple[Mask, Mask]:
        """Return the vectors that exceed their limit, and those that lack a notice."""
        range_w = np.stack((-power_w.min(2).astype(np.int64), power_w.max(2)), -1)
        is_unannounced = ~has_notice & (range_w > self.unannounced_w).any((1, 2))
        return np.asarray((range_w > self.allowed_w).any((1, 2))), is_unannounced


def compute_limits(
    topology: Topology,
    accounts: Accounts,
    conduct: Conduct,
    bounds_w: Int64Array,
    planned_w: Int64Array,
    interval: int,
) -> TradingLimits:
    """`bounds_w` is the signed range. The range of `planned_w` supplements a short history."""
    history = accounts.history
    has_history = (history.measured_counts >= MIN_HISTORY_INTERVAL_COUNT)[:, None, None]
    metered_w = conduct_rules.get_metered_range(history)
    plausible_w = add_margin(
        topology, np.where(has_history, metered_w, np.maximum(metered_w, measure_range(planned_w)))
    )
    unannounced_w = np.where(has_history, plausible_w, bounds_w)
    unannounced_w[topology.grid_sites] = bounds_w[topology.grid_sites]

    allowed_w = np.minimum(unannounced_w + _compute_cover_w(topology, accounts, conduct, interval), bounds_w)
    is_suspect = conduct.suspect_end_intervals > interval
    allowed_w = np.where(is_suspect, np.minimum(allowed_w, plausible_w), allowed_w)
    capped_w = np.minimum(allowed_w, conduct_rules.compute_caps_w(topology, history))
    allowed_w = np.where(conduct.cap_end_intervals > interval, capped_w, allowed_w)
    is_undelivered = conduct_rules.count_recent_misses(topology, history) >= MAX_MISS_COUNT
    held_w = np.where(is_undelivered, capped_w, allowed_w)
    return TradingLimits(allowed_w, np.minimum(unannounced_w, allowed_w), plausible_w, held_w)


def clip_to_range(power_w: Int64Array, range_w: Int64Array) -> Int64Array:
    return power_w.clip(-range_w[..., SUPPLY, None], range_w[..., DRAW, None])


def _compute_cover_w(topology: Topology, accounts: Accounts, conduct: Conduct, interval: int) -> Int64Array:
    """Return the excess whose deviation adder the deposit could pay for a whole plan in all markets."""
    adder_micros_per_w = max(topology.parameters.deviation_adder_micros_per_kwh * PLAN_HOURS // 1000, 1)
    cover_w = np.array(accounts.funds.deposits_micros, np.int64) // adder_micros_per_w
    # Their deposits are already at stake.
    cover_w[conduct.uncovered_end_intervals > interval] = 0
    cover_w[sorted(get_flagged_sites(accounts.cases))] = 0
    total_w = np.maximum(topology.connections_w.max(2).sum(1), 1)
    share_ppm = np.minimum(cover_w, total_w) * PPM // total_w
    excess_w: Int64Array = topology.connections_w * share_ppm[:, None, None] // PPM
    return excess_w


def _create_bounds(range_w: list[list[int]]) -> tuple[Bounds, Bounds]:
    electricity_w, heat_w = range_w
    return Bounds(electricity_w[DRAW], electricity_w[SUPPLY]), Bounds(heat_w[DRAW], heat_w[SUPPLY])
