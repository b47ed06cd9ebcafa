"""The credit rule: a site may bid its metered range, plus a declared excess that its credit covers.

A range is an array by site, market and direction, of powers that are at least 0: supply, then draw.
Every request carries its site's ranges, so a site that runs the agent never violates them.
"""

from collections.abc import Collection, Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gridquorum.kernels import Output, kernel
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask, Rows
from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

SUPPLY, DRAW = range(2)

# A shorter history has not seen every time of day, so the last row supplements it.
MIN_HISTORY_INTERVAL_COUNT: Final = HORIZON
# A metered range is widened by a share of itself and a share of the connection.
MARGIN_PERCENT: Final = 25
MARGIN_PERCENT_OF_CONNECTION: Final = 1
# Credit covers the excess whose deviation adder it could pay for a whole plan.
PLAN_HOURS: Final = 24
# Smaller rows are not tested: forecast errors can outweigh a net power near 0.
MIN_TESTED_PERCENT_OF_CONNECTION: Final = 10
# A row of which less than half is delivered adds MISS_SCORE, and any other interval subtracts 1. Above the
# limit a site has no excess in that market and direction. It always keeps its metered range.
MISS_SCORE: Final = 8
EXCESS_SCORE_LIMIT: Final = 2 * MISS_SCORE
MAX_MISS_SCORE: Final = 24 * MISS_SCORE
# After a violation or a false claim, a site has no excess for this long, and a retry may hold it.
SUSPENSION_INTERVAL_COUNT: Final = HORIZON


class Redispatch(Record, frozen=True):
    """One corrected interval. The powers are means by site and market."""

    # Before the first correction.
    row_w: Annotated[Int64Array, BY_SITE]
    # What the corrections have changed, without the deviations that they have traded.
    change_w: Annotated[Int64Array, BY_SITE]
    # By site with a `Correction.untraded_w`: the largest deviation from the sum of both that was projected.
    projected_w: dict[int, int] = field(default_factory=dict)
    # By site, and then by market: the largest deviation that a correction before the last one had traded.
    largest_traded_w: dict[int, tuple[int, ...]] = field(default_factory=dict)

    def compute_resold_w(self, scheduled_w: Int64Array) -> Int64Array:
        """Return by site and market the part of `largest_traded_w` that later corrections traded back."""
        largest_w = np.zeros_like(self.row_w)
        for site, powers_w in self.largest_traded_w.items():
            largest_w[site] = powers_w
        return self._subtract_used_w(largest_w, scheduled_w[None])

    def compute_unused_relief(self, scheduled_w: Int64Array, metered_w: Int64Array) -> Int64Array:
        """Return by site the part of `projected_w` that is in neither its last row nor its metered mean."""
        projected_w = np.zeros_like(self.row_w)
        projected_w[list(self.projected_w), ELECTRICITY] = list(self.projected_w.values())
        return self._subtract_used_w(projected_w, np.stack((scheduled_w, metered_w)))[:, ELECTRICITY]

    def _subtract_used_w(self, projected_w: Int64Array, means_w: Int64Array) -> Int64Array:
        deviations_w, signs = means_w - self.row_w - self.change_w, np.sign(projected_w)
        used_w = (deviations_w * signs).max(0).clip(0, np.abs(projected_w))
        return np.asarray(projected_w - signs * used_w)


class Credit(Record, frozen=True):
    # The collateral, and what the losses on undelivered trades leave of it. Settlement keeps both up to date.
    collateral_micros: Annotated[Int64Array, BY_SITE]
    available_micros: Annotated[Int64Array, BY_SITE]
    # The range of the measured intervals, and their number. An estimate is no evidence.
    envelope_w: Annotated[Int64Array, BY_SITE]
    measured_counts: Annotated[Int64Array, BY_SITE]
    # The range of the last measured interval.
    delivered_w: Annotated[Int64Array, BY_SITE]
    miss_scores: Annotated[Int64Array, BY_SITE]
    suspension_end_intervals: Annotated[Int64Array, BY_SITE]
    # The part of the losses that came from buying back supply, which does not limit the draw.
    buyback_losses_micros: Annotated[Int64Array, BY_SITE]
    # By unsettled interval.
    redispatches: dict[int, Redispatch] = field(default_factory=dict)

    @property
    def losses_micros(self) -> Int64Array:
        return self.collateral_micros - self.available_micros


class LaggedDeliveries(NamedTuple):
    """Ranges of earlier intervals, whose energy a slow register has shown only now."""

    promised_w: Int64Array
    # An upper bound.
    delivered_w: Int64Array

    @classmethod
    def create(cls, site_count: int) -> "LaggedDeliveries":
        return cls(*np.zeros((2, site_count, MARKET_COUNT, 2), np.int64))


class BidRanges(Struct, frozen=True):
    # No bid may exceed `allowed_w`, and one beyond `metered_w` must declare that with `has_notice`.
    allowed_w: Int64Array
    metered_w: Int64Array
    # The most at which a silent or contained site is held.
    held_w: Int64Array
    # `metered_w` without its margin.
    history_w: Int64Array
    # The sites whose history is too short to contradict a bid. They need no declaration.
    is_new: Mask

    def find_violations(self, sites: Int64Array, range_w: Int64Array, has_notice: Mask) -> tuple[Mask, Mask]:
        """Return the bids whose ranges exceed the allowed ones, and those with an undeclared excess."""
        has_excess = find_excesses(range_w, self.metered_w.take(sites, 0))
        is_undeclared = has_excess & ~(has_notice | self.is_new[sites])
        return find_excesses(range_w, self.allowed_w.take(sites, 0)), is_undeclared

    def add_excess(self, excess_w: Int64Array) -> "BidRanges":
        return replace(self, allowed_w=self.allowed_w + excess_w)

    def include_rows(self, range_w: Int64Array) -> "BidRanges":
        allowed_w, held_w = np.maximum(self.allowed_w, range_w), np.maximum(self.held_w, range_w)
        return replace(self, allowed_w=allowed_w, held_w=held_w)

    def remove_excess(self, is_removed: Mask, has_no_margin: Mask, kept_w: Int64Array) -> "BidRanges":
        narrowed_w = kept_w.clip(self.metered_w, self.allowed_w)
        allowed_w = np.select((has_no_margin, is_removed), (self.history_w, narrowed_w), self.allowed_w)
        return replace(self, allowed_w=allowed_w, held_w=np.minimum(self.held_w, allowed_w))


def create_credit(collateral_micros: Int64Array) -> Credit:
    by_site = np.zeros_like(collateral_micros)
    by_direction = np.zeros((len(by_site), MARKET_COUNT, 2), np.int64)
    return Credit(
        collateral_micros,
        collateral_micros,
        by_direction,
        by_site,
        by_direction,
        by_direction,
        by_site,
        by_site,
    )


def record_losses(
    credit: Credit, collateral_micros: Int64Array, losses_micros: Int64Array, resale_micros: Int64Array | None
) -> Credit:
    """`resale_micros` is the most that a plan's resold purchases can have lost; None without a plan.

    The rest of what that plan adds to the losses came from buying back supply. Any fall of the losses reduces
    that part first, so it can never cover later purchases.
    """
    rise_micros = losses_micros - credit.losses_micros
    added_micros = 0 if resale_micros is None else (rise_micros - resale_micros).clip(0)
    return replace(
        credit,
        collateral_micros=collateral_micros,
        available_micros=collateral_micros - losses_micros,
        buyback_losses_micros=(credit.buyback_losses_micros + rise_micros.clip(max=0)).clip(0) + added_micros,
    )


def compute_bid_ranges(
    topology: Topology,
    credit: Credit,
    flagged_sites: Collection[int],
    bounds_w: Int64Array,
    planned_w: Int64Array,
    interval: int,
) -> BidRanges:
    """`bounds_w` is the signed range, and `planned_w` has the last rows. `interval` is the current one."""
    is_new = credit.measured_counts < MIN_HISTORY_INTERVAL_COUNT
    is_failing = find_failing_ranges(credit)
    envelope_w = credit.envelope_w
    if is_new.any():
        is_supplemented = is_new[:, None, None] & ~is_failing
        envelope_w = np.maximum(envelope_w, measure_range(planned_w) * is_supplemented)
    history_w = np.minimum(envelope_w, bounds_w)
    # The grid connection's meter shows the other sites' deviations.
    history_w[topology.grid_sites] = bounds_w[topology.grid_sites]
    metered_w = np.minimum(add_margin(topology, history_w), bounds_w)

    is_trusted = find_trusted_sites(credit, flagged_sites, interval)
    excess_w = _compute_excess(topology, credit) * (is_trusted[:, None, None] & ~is_failing)
    allowed_w = np.minimum(metered_w + excess_w, bounds_w)
    held_w = np.where(is_failing, np.minimum(add_margin(topology, credit.delivered_w), allowed_w), allowed_w)
    return BidRanges(allowed_w, metered_w, held_w, history_w, is_new)


def record_redispatch(
    credit: Credit, interval: int, row_w: Int64Array, change_w: Int64Array, untraded_w: dict[int, int]
) -> Credit:
    """Add a correction that replaces `row_w` by the expected means plus `change_w`."""
    last = credit.redispatches.get(interval) or Redispatch(row_w, np.zeros_like(change_w))
    traded_w, projected_w = row_w - last.row_w - last.change_w, dict(last.projected_w)
    for site, power_w in untraded_w.items():
        projected_w[site] = max(projected_w.get(site, 0), int(traded_w[site, ELECTRICITY]) + power_w, key=abs)
    largest_w = dict(last.largest_traded_w)
    for site in np.flatnonzero(traded_w.any(1)).tolist():
        pairs_w = zip(largest_w.get(site, (0,) * MARKET_COUNT), traded_w[site].tolist(), strict=True)
        largest_w[site] = tuple(max(pair_w, key=abs) for pair_w in pairs_w)
    redispatch = Redispatch(last.row_w, last.change_w + change_w, projected_w, largest_w)
    return replace(credit, redispatches=credit.redispatches | {interval: redispatch})


def record_deliveries(
    topology: Topology,
    credit: Credit,
    scheduled_w: Int64Array,
    metered_w: Int64Array,
    is_measured: Mask,
    has_failed_solve: bool = False,
    interval: int | None = None,
    lagged: LaggedDeliveries | None = None,
) -> Credit:
    """Add a settled interval. The arrays are by site and market.

    If the interval's last solves were infeasible, no site could sell its row back, so none has missed it.
    A correction trades a row down to its meter, so the row before the corrections of `interval` counts too.
    It also trades a brief step as a lasting one, which the site has never promised.
    """
    delivered_w, is_known = measure_range(metered_w[..., None]), is_measured[..., None]
    is_missed, redispatches = _find_missed_rows(topology, scheduled_w, delivered_w), dict(credit.redispatches)
    if interval is not None and (redispatch := redispatches.pop(interval, None)):
        is_missed &= _find_missed_rows(topology, redispatch.row_w + redispatch.change_w, delivered_w)
        explained_w = measure_range(np.stack((metered_w, metered_w - redispatch.change_w), -1))
        is_missed |= _find_missed_rows(topology, redispatch.row_w, explained_w)
    is_missed &= is_known
    last_w = np.where(is_known, delivered_w, credit.delivered_w)
    if lagged is not None:
        is_lagged_miss = _find_misses(topology, *lagged)
        is_missed, last_w = is_missed | is_lagged_miss, np.where(is_lagged_miss, lagged.delivered_w, last_w)
    is_missed[topology.grid_sites] = False
    changes = np.where(is_missed, MISS_SCORE * (not has_failed_solve), -1)
    miss_scores = (credit.miss_scores + changes).clip(0, MAX_MISS_SCORE)
    return replace(
        credit,
        envelope_w=np.maximum(credit.envelope_w, delivered_w * is_known),
        measured_counts=credit.measured_counts + is_measured.all(1),
        delivered_w=last_w,
        miss_scores=miss_scores,
        redispatches=redispatches,
    )


def record_final_ranges(credit: Credit, sites: range, ranges_w: Int64Array, counts: Int64Array) -> Credit:
    """Add what a final day has proved of `sites` in `counts` intervals."""
    envelope_w, measured_counts = credit.envelope_w.copy(), credit.measured_counts.copy()
    envelope_w[sites] = np.maximum(envelope_w[sites], ranges_w)
    # They are known to be new only if the provisional runs have measured fewer than that in all.
    measured_counts[sites] += counts * (measured_counts[sites] <= counts)
    return replace(credit, envelope_w=envelope_w, measured_counts=measured_counts)


def _find_missed_rows(topology: Topology, row_w: Int64Array, delivered_w: Int64Array) -> Mask:
    return _find_misses(topology, measure_range(row_w[..., None]), delivered_w)


def _find_misses(topology: Topology, promised_w: Int64Array, delivered_w: Int64Array) -> Mask:
    return (
        (2 * delivered_w < promised_w)
        & (100 * promised_w >= MIN_TESTED_PERCENT_OF_CONNECTION * topology.connections_w)
        & (promised_w > topology.members.parameters.balance_tolerance_w)
    )


def suspend_credit(credit: Credit, sites: Sequence[int], interval: int) -> Credit:
    end_intervals = credit.suspension_end_intervals.copy()
    end_intervals[list(sites)] = interval + 1 + SUSPENSION_INTERVAL_COUNT
    return replace(credit, suspension_end_intervals=end_intervals)


def find_suspended_sites(credit: Credit, interval: int) -> Mask:
    return credit.suspension_end_intervals > interval


def find_trusted_sites(credit: Credit, flagged_sites: Collection[int], interval: int) -> Mask:
    is_trusted = ~find_suspended_sites(credit, interval)
    is_trusted[sorted(flagged_sites)] = False
    return is_trusted


def find_failing_ranges(credit: Credit) -> Mask:
    return credit.miss_scores > EXCESS_SCORE_LIMIT


def measure_range(power_w: Int64Array) -> Int64Array:
    """Return the range of vectors whose last axis is the interval."""
    if power_w.shape[1:] != VECTOR_SHAPE:
        return np.stack((-power_w.min(-1), power_w.max(-1)), -1).clip(0)
    range_w = np.empty((len(power_w), MARKET_COUNT, 2), np.int64)
    _measure_ranges(0, len(power_w), power_w, range_w)
    return range_w


@kernel
def _measure_ranges(
    start: int,
    stop: int,
    power_w: Rows,
    range_w: Annotated[Int64Array, Output(np.int64, "row", MARKET_COUNT, 2)],
) -> None:
    for row in range(start, stop):
        for market in range(MARKET_COUNT):
            lowest_w = highest_w = 0
            for interval in range(HORIZON):
                lowest_w = min(lowest_w, power_w[row, market, interval])
                highest_w = max(highest_w, power_w[row, market, interval])
            range_w[row, market, SUPPLY], range_w[row, market, DRAW] = -lowest_w, highest_w


def find_excesses(range_w: Int64Array, limits_w: Int64Array) -> Mask:
    """Return the ranges that exceed their limits. Four flags in one word are quicker than `any`."""
    is_exceeded: Mask = np.ascontiguousarray(range_w > limits_w).reshape(-1, 4).view(np.uint32)[:, 0] > 0
    return is_exceeded


def add_margin(topology: Topology, range_w: Int64Array) -> Int64Array:
    return range_w + (range_w * MARGIN_PERCENT + topology.connections_w * MARGIN_PERCENT_OF_CONNECTION) // 100


def clip_to_range(power_w: Int64Array, range_w: Int64Array, out: Int64Array | None = None) -> Int64Array:
    return np.clip(power_w, -range_w[..., SUPPLY, None], range_w[..., DRAW, None], out=out)


def _find_equipped_sites(topology: Topology, credit: Credit) -> Mask:
    """Return all sites but those whose meter has shown no equipment for a day."""
    connections_w = topology.connections_w.max(2)
    is_used = 100 * credit.envelope_w.max(2) > MIN_TESTED_PERCENT_OF_CONNECTION * connections_w
    is_equipped: Mask = (is_used & (connections_w > 0)).any(1)
    return is_equipped | (credit.measured_counts < MIN_HISTORY_INTERVAL_COUNT)


def _compute_excess(topology: Topology, credit: Credit) -> Int64Array:
    """Outages and shortages use up credit just when standby plant must run, or a failed one be replaced.

    So losses limit the supply only of a site without equipment. They limit only the draw beyond the supply
    that the meter has shown, and not if they came from buying back supply.
    """
    covered_w = _compute_covered_power(topology, credit.collateral_micros)
    supply_w = _compute_covered_power(topology, credit.available_micros)
    draw_w = _compute_covered_power(topology, credit.available_micros + credit.buyback_losses_micros)
    is_equipped = _find_equipped_sites(topology, credit)[:, None, None]
    shown_w = credit.envelope_w[..., SUPPLY].max(1)[:, None, None] * is_equipped
    supply_w, draw_w = np.where(is_equipped, covered_w, supply_w), shown_w.clip(draw_w, covered_w)
    return np.stack((supply_w[..., SUPPLY], draw_w[..., DRAW]), -1)


def _compute_covered_power(topology: Topology, credit_micros: Int64Array) -> Int64Array:
    """Return the share of each connection whose deviation adder `credit_micros` could pay for a plan."""
    micros_per_w = max(topology.parameters.deviation_adder_micros_per_kwh * PLAN_HOURS // 1000, 1)
    total_w = topology.connections_w.max(2).sum(1).clip(1)
    covered_ppm = (credit_micros // micros_per_w).clip(0, total_w) * PPM // total_w
    return np.asarray(topology.connections_w * covered_ppm[:, None, None] // PPM)
