"""The result of a solve, and the schedule that publishes it."""

from collections.abc import Container, Sequence
from functools import partial
from typing import Annotated, Any, Final, TypeVar

import numpy as np
from msgspec import field, structs
from numpy.typing import NDArray

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_SITE
from gridquorum.protocol.encoding import (
    Record,
    encode_vector64,
)
from gridquorum.protocol.outcome import (
    Margin,
    ScheduleReference,
    ScheduleTotals,
)
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, Int64Array

# The vectors of this many sites fit a core's own cache.
CHUNK_SITE_COUNT: Final = 400
MAX_NAMED_HELD_SITE_COUNT: Final = 16
# A span that ends sooner after a correction may still show the old set-points.
RESPONSE_MS: Final = 4000
# How long a trade can await a certificate; see journal/provisional-trades.md.
MAX_PROVISIONAL_INTERVAL_COUNT: Final = 8

# By feeder, for those whose prices differ from their parent's: the difference.
Premiums = tuple[tuple[int, Int64Array], ...]


class Correction(Record, frozen=True):
    """What a plan that changes the current interval assumes. Arrays are by site and market."""

    # When the set-points change.
    start_ms: int
    # A plan that is confirmed at this time or later binds only from the next interval.
    deadline_ms: int
    # The interval's mean, and the power in the rest of it, if the site changes nothing.
    expected_w: Annotated[Int64Array, BY_SITE]
    power_w: Annotated[Int64Array, BY_SITE]
    # The part of `power_w` that the set-points in force account for.
    set_points_w: Annotated[Int64Array, BY_SITE]
    # Whether the plan's other intervals, and its horizon, are those of the plan before it.
    is_single_interval: bool = False
    # By site: the projected deviation that the grid's margin takes, as its feeder or its range cannot.
    untraded_w: dict[int, int] = field(default_factory=dict)

    @property
    def interval(self) -> int:
        return self.start_ms // INTERVAL_MS

    def compute_uncorrected_w(self, row_w: Int64Array, grid_sites: Sequence[int]) -> Int64Array:
        """Return the rows if no set-point changes. The grid connection then supplies what the others lack."""
        uncorrected_w = self.expected_w.astype(np.int64)
        uncorrected_w[list(grid_sites[-1:]), ELECTRICITY] += (row_w - self.expected_w)[:, ELECTRICITY].sum()
        return uncorrected_w

    def compute_changes_w(self, row_w: Int64Array) -> Int64Array:
        """Return the changes of power from `start_ms` on that give the interval the means `row_w`."""
        rest_ms = (self.interval + 1) * INTERVAL_MS - self.start_ms
        return (row_w - self.expected_w) * INTERVAL_MS // rest_ms


class Relaxation(Record, frozen=True):
    """The result of the latest stage with fractional on/off decisions; see `solve/commitment.py`."""

    # The first interval of that stage's solve.
    interval: int
    # From the first interval of the plan, or the solve, that holds this record.
    prices: Int64Array
    premiums: Premiums
    # Those with switchable devices.
    sites: tuple[int, ...]
    # Like `prices`: the vectors of those that were relaxed in that stage.
    power_w: dict[int, Int64Array]
    # Like `prices`: the district's mean on earlier days. None until a plan with a relaxation is published.
    usual_prices: Int64Array | None = None


class Plan(Record, frozen=True):
    """The result of a solve. Arrays end in VECTOR_SHAPE; power_w and rounds begin with the site."""

    solve: int
    first_interval: int
    prices: Int64Array
    shift_w: Int64Array
    power_w: Annotated[Int64Array, BY_SITE]
    # The round of each site's bid; 0 if the site is held.
    rounds: Annotated[Int64Array, BY_SITE]
    premiums: Premiums = ()
    margins: tuple[Margin, ...] = ()
    correction: Correction | None = None
    # Like power_w: where a bid is at a limit of its range, and within its bounds. None if nowhere.
    is_cut: Annotated[Mask, BY_SITE] | None = None
    # The sites whose earlier trades a retry has refused.
    curtailed_sites: tuple[int, ...] = ()
    # Whether the bids prove its accuracy. None before rules version 4.
    is_certified: bool | None = None
    # The sites that have kept it from being certified; see `settlement/uncertified_trades.py`.
    deniers: tuple[int, ...] = ()
    # None in a district without switchable devices.
    relaxation: Relaxation | None = None

    @property
    def congested_feeders(self) -> list[int]:
        return [feeder for feeder, _ in self.premiums]

    def list_traded_intervals(self, binding_interval: int) -> range:
        first, count = (
            (self.first_interval, HORIZON) if self.amended_interval is None else (self.amended_interval, 1)
        )
        return range(max(first, binding_interval), first + count)

    @property
    def amended_interval(self) -> int | None:
        return self.correction.interval if self.correction and self.correction.is_single_interval else None


_PricedT = TypeVar("_PricedT", Plan, Relaxation)


class Schedule(Record, frozen=True):
    plan: Plan
    reference: ScheduleReference

    @property
    def is_confirmed(self) -> bool:
        return self.reference.binding_interval is not None

    @property
    def binding_correction(self) -> Correction | None:
        """The plan's correction, if that was confirmed in time to change its own interval."""
        correction = self.plan.correction
        return correction if correction and correction.interval == self.reference.binding_interval else None


def compute_draw_w(power_w: Int64Array, grid_sites: Sequence[int]) -> Int64Array:
    """Sum `power_w`, which begins with the site, over the sites that draw, without the grid connection."""
    total_w: Int64Array = -power_w[list(grid_sites)].clip(0).sum(0)
    for start in range(0, len(power_w), CHUNK_SITE_COUNT):
        total_w += np.maximum(power_w[start : start + CHUNK_SITE_COUNT], 0).sum(0)
    return total_w


def compute_totals(
    power_w: Int64Array, rounds: Int64Array, grid_sites: Sequence[int], departed_sites: Container[int] = ()
) -> ScheduleTotals:
    held_sites = [site for site in np.flatnonzero(rounds == 0).tolist() if site not in departed_sites]
    draw_w = encode_vector64(compute_draw_w(power_w, grid_sites))
    return ScheduleTotals(draw_w, len(held_sites), tuple(held_sites[:MAX_NAMED_HELD_SITE_COUNT]))


def keep_cuts(plan: Plan, cut_sites: Sequence[Sequence[int]]) -> Plan:
    """Mark `cut_sites`, which is by market, in a correction's first interval, whose mean shows no need."""
    if not any(cut_sites):
        return plan
    is_cut = expand_cuts(plan).copy()
    for market, sites in enumerate(cut_sites):
        is_cut[list(sites), market, 0] = True
    return structs.replace(plan, is_cut=is_cut)


def expand_cuts(plan: Plan) -> Mask:
    return np.zeros(plan.power_w.shape, np.bool_) if plan.is_cut is None else plan.is_cut


def amend_plan(old: Plan, new: Plan) -> Plan:
    """Return `old` with the first interval of `new`. If that one is outside `old`, the horizon moves to it.

    An earlier amendment may have cut the last interval off `old`, whose position can still be corrected.
    """
    first_interval = max(min(old.first_interval, new.first_interval), new.first_interval - HORIZON + 1)

    def merge_columns(old_values: NDArray[Any], new_values: NDArray[Any]) -> NDArray[Any]:
        values = np.roll(old_values, old.first_interval - first_interval, -1)
        values[..., new.first_interval - first_interval] = new_values[..., 0]
        return values

    def merge_prices(old_item: _PricedT, new_item: _PricedT) -> _PricedT:
        zeros = np.zeros_like(old.prices)
        old_premiums, new_premiums = dict(old_item.premiums), dict(new_item.premiums)
        premiums = (
            (feeder, merge_columns(old_premiums.get(feeder, zeros), new_premiums.get(feeder, zeros)))
            for feeder in sorted(old_premiums.keys() | new_premiums.keys())
        )
        prices = merge_columns(old_item.prices, new_item.prices)
        return structs.replace(
            new_item, prices=prices, premiums=tuple(item for item in premiums if item[1].any())
        )

    relaxation = old.relaxation
    if relaxation is not None:
        merged = merge_prices(relaxation, new.relaxation or relaxation)
        roll = partial(np.roll, shift=old.first_interval - first_interval, axis=-1)
        relaxation = structs.replace(
            merged,
            interval=relaxation.interval,
            power_w={site: roll(item) for site, item in relaxation.power_w.items()},
            usual_prices=None if relaxation.usual_prices is None else roll(relaxation.usual_prices),
        )
    is_cut = merge_columns(expand_cuts(old), expand_cuts(new))
    return structs.replace(
        merge_prices(old, new),
        first_interval=first_interval,
        shift_w=merge_columns(old.shift_w, new.shift_w),
        power_w=merge_columns(old.power_w, new.power_w),
        margins=old.margins,
        relaxation=relaxation,
        is_certified=new.is_certified and old.is_certified,
        is_cut=is_cut if is_cut.any() else None,
    )


def confirm_schedule(schedule: Schedule, time_ms: int) -> Schedule:
    """time_ms is that of the block after the publishing one, whose finality a halt may have delayed."""
    binding_interval = max(schedule.plan.first_interval, time_ms // INTERVAL_MS + 1)
    if (correction := schedule.plan.correction) and time_ms < correction.deadline_ms:
        binding_interval = correction.interval
    return Schedule(schedule.plan, structs.replace(schedule.reference, binding_interval=binding_interval))
