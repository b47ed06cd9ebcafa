"""The part of the market's state that limits a site's trading, or may cost it money."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.block import BlockInput
from gridquorum.market.core.scheduled_interval import Positions
from gridquorum.market.credit.cases import Cases, quarantine_equivocators
from gridquorum.market.credit.claims import Changes, Claim, compute_moved_power, record_claims, spread_changes
from gridquorum.market.credit.flag_queue import FlagQueue
from gridquorum.market.credit.ranges import Credit, suspend_credit
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Flag, Reason, SolveFailure
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array

_VIOLATION_RULES: Final = frozenset(
    reason.name.lower()
    for reason in (
        Reason.BEYOND_LIMIT,
        Reason.MISSING_NOTICE,
        Reason.OUT_OF_BOUNDS,
        Reason.NON_CONVEX,
        Reason.RELAXED_BID,
        Reason.EQUIVOCATION,
    )
)


class CreditState(Record, frozen=True):
    ranges: Credit
    cases: Cases = field(default_factory=lambda: Cases({}, {}))
    # Of the failed solves whose intervals are not settled.
    claims: tuple[Claim, ...] = ()
    # As in `settlement/failed_solves.py`, for the provisional runs.
    charged_solves: tuple[int, ...] = ()
    # The sum of the corrections' changes since the last plan of a whole day.
    corrected_w: Changes = field(default_factory=dict)
    flag_queue: FlagQueue = FlagQueue()


def list_violators(flags: Sequence[Flag]) -> list[int]:
    return [flag.site for flag in flags if flag.site is not None and flag.rule in _VIOLATION_RULES]


def record_violations(credit: CreditState, flags: Sequence[Flag], block: BlockInput) -> CreditState:
    """Apply the flags that a block's bids and declarations have raised."""
    return replace(
        credit,
        cases=quarantine_equivocators(credit.cases, flags, block.height),
        ranges=suspend_credit(credit.ranges, list_violators(flags), block.time_ms // INTERVAL_MS),
    )


def record_failure(
    topology: Topology,
    credit: CreditState,
    positions: Positions,
    failure: SolveFailure,
    first_interval: int,
    power_w: Int64Array,
    held_w: Int64Array,
    prices: Int64Array,
    imbalances_w: Int64Array,
) -> CreditState:
    """`power_w` and `prices` have each site's last vectors in a solve that was infeasible for good.

    `imbalances_w` is by interval, for the zone and market of `failure`.
    """
    market, sign = failure.market, 1 if failure.imbalance_w > 0 else -1
    draws_w, prices = sign * power_w[:, market].astype(np.int64), sign * prices[:, market]
    zeros_w = np.zeros(len(draws_w), np.int64)
    planned = map(positions.get, range(first_interval, first_interval + HORIZON))
    traded_w = np.stack([item.power_w[:, market] if item else zeros_w for item in planned], 1)
    corrected_w = spread_changes(credit.corrected_w, market, len(draws_w))
    worst_offset = failure.interval - first_interval
    is_scarce = 2 * prices >= prices[:, worst_offset, None]
    moves_w = np.stack(
        (
            compute_moved_power((draws_w - sign * traded_w) * is_scarce, sign * corrected_w),
            # Nor is it a need if a store charges for another scarce interval.
            compute_moved_power(draws_w * is_scarce, zeros_w),
        )
    )
    rises_w, falls_w = moves_w.max(0).clip(0), (-moves_w).max(0).clip(0)
    is_in_zone = topology.tree.find_subtree_sites(get_node(failure.feeder))[:, market]
    unmoved_w = (sign * imbalances_w + (falls_w - rises_w)[is_in_zone].sum(0)) * is_scarce[is_in_zone].any(0)

    def create_claim(offset: int, imbalance_w: int, is_secondary: bool) -> Claim:
        return Claim(
            first_interval,
            first_interval + offset,
            market,
            imbalance_w,
            sign * (draws_w - rises_w)[:, offset],
            traded_w[:, offset],
            held_w[:, market, offset].astype(np.int64),
            failure.feeder,
            is_secondary,
            tuple(np.flatnonzero(rises_w[:, offset] * is_secondary).tolist()),
            0 if is_secondary else int(rises_w[is_in_zone, offset].sum()),
        )

    claims = [create_claim(worst_offset, failure.imbalance_w, is_secondary=False)]
    if rises_w[is_in_zone, worst_offset].any() and unmoved_w.max() > 0:
        imbalance_w = sign * min(int(unmoved_w.max()), abs(failure.imbalance_w))
        claims.append(create_claim(int(unmoved_w.argmax()), imbalance_w, is_secondary=True))
    return replace(credit, claims=record_claims(credit.claims, claims))
