"""A published schedule, its document, and the vectors at which the next solve holds silent sites."""

from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import structs

from gridquorum.market.arrays import split_vectors
from gridquorum.market.columns import BY_SITE
from gridquorum.market.exchange.zones import Premiums
from gridquorum.market.members.topology import Topology
from gridquorum.market.standing import SiteDeclarations
from gridquorum.protocol.encoding import (
    Record,
    Vector64,
    decode_power_vector,
    encode,
    encode_power_vector,
    encode_vector64,
)
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import (
    Margin,
    ScheduleReference,
    ScheduleRow,
    ScheduleSummary,
    ScheduleTotals,
)
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, VECTOR_SHAPE, Int64Array


class Correction(Record, frozen=True):
    """What a plan that changes the current interval assumes. Arrays are by site and market."""

    # When the set-points change.
    start_ms: int
    # A plan that is confirmed at this time or later binds only from the next interval.
    deadline_ms: int
    # The interval's mean, and the power in the rest of it, if the site changes nothing.
    expected_w: Annotated[Int64Array, BY_SITE]
    power_w: Annotated[Int64Array, BY_SITE]
    # Whether the plan's other intervals, and its horizon, are those of the plan before it.
    is_single_interval: bool = False

    @property
    def interval(self) -> int:
        return self.start_ms // INTERVAL_MS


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

    @property
    def amended_interval(self) -> int | None:
        return self.correction.interval if self.correction and self.correction.is_single_interval else None


class Schedule(Record, frozen=True):
    plan: Plan
    reference: ScheduleReference

    @property
    def is_confirmed(self) -> bool:
        return self.reference.binding_interval is not None


def compute_draw_w(power_w: Int64Array, grid_sites: Sequence[int]) -> Int64Array:
    """Sum `power_w`, which begins with the site, over the sites that draw, without the grid connection."""
    draw_w = np.maximum(power_w, 0)
    total_w: Int64Array = draw_w.sum(0) - draw_w[list(grid_sites)].sum(0)
    return total_w


def compute_totals(power_w: Int64Array, rounds: Int64Array, grid_sites: Sequence[int]) -> ScheduleTotals:
    return ScheduleTotals(encode_vector64(compute_draw_w(power_w, grid_sites)), int((rounds == 0).sum()))


def amend_plan(old: Plan, new: Plan) -> Plan:
    """Return `old` with the first interval of `new`. If `old` begins after that one, it loses its last."""
    first_interval = min(old.first_interval, new.first_interval)

    def merge_columns(old_values: Int64Array, new_values: Int64Array) -> Int64Array:
        values = np.roll(old_values, old.first_interval - first_interval, -1)
        values[..., new.first_interval - first_interval] = new_values[..., 0]
        return values

    zeros, old_premiums, new_premiums = np.zeros_like(old.prices), dict(old.premiums), dict(new.premiums)
    premiums = (
        (feeder, merge_columns(old_premiums.get(feeder, zeros), new_premiums.get(feeder, zeros)))
        for feeder in sorted(old_premiums.keys() | new_premiums.keys())
    )
    return structs.replace(
        new,
        first_interval=first_interval,
        prices=merge_columns(old.prices, new.prices),
        shift_w=merge_columns(old.shift_w, new.shift_w),
        power_w=merge_columns(old.power_w, new.power_w),
        premiums=tuple(item for item in premiums if item[1].any()),
        margins=old.margins,
    )


def publish_plan(plan: Plan, height: int, topology: Topology) -> tuple[Schedule, Document]:
    totals = compute_totals(plan.power_w, plan.rounds, topology.grid_sites)
    summary = ScheduleSummary(
        plan.solve,
        plan.first_interval,
        encode_vector64(plan.prices),
        encode_power_vector(plan.shift_w),
        totals,
        tuple((feeder, encode_vector64(premium)) for feeder, premium in plan.premiums),
        plan.margins,
        plan.amended_interval,
    )
    vectors = split_vectors(plan.power_w)
    premiums: dict[int | None, Vector64] = dict(summary.premiums)
    rows = (
        ScheduleRow(
            site, plan.first_interval, round_number, vectors[site], premiums.get(topology.site_feeders[site])
        )
        for site, round_number in enumerate(plan.rounds.tolist())
    )
    document = Document(map(encode, (summary, *rows)))
    corrected_interval = None if plan.correction is None else plan.correction.interval
    reference = ScheduleReference(plan.solve, height, document.root, None, corrected_interval)
    return Schedule(plan, reference), document


def confirm_schedule(schedule: Schedule, time_ms: int) -> Schedule:
    """time_ms is that of the block after the publishing one, whose finality a halt may have delayed."""
    binding_interval = max(schedule.plan.first_interval, time_ms // INTERVAL_MS + 1)
    if (correction := schedule.plan.correction) and time_ms < correction.deadline_ms:
        binding_interval = correction.interval
    return Schedule(schedule.plan, structs.replace(schedule.reference, binding_interval=binding_interval))


def compute_held_vectors(
    schedule: Schedule | None, standings: Sequence[SiteDeclarations], first_interval: int
) -> Int64Array:
    """Return each site's last row, extended by its fallback or, without one, by that row's daily repeat."""
    power_w = np.zeros((len(standings), *VECTOR_SHAPE), np.int64)
    covered_count = 0
    if schedule is not None:
        elapsed_count = first_interval - schedule.plan.first_interval
        power_w = np.roll(schedule.plan.power_w, -elapsed_count % HORIZON, axis=2)
        covered_count = max(HORIZON - elapsed_count, 0)
    intervals = np.arange(covered_count, HORIZON) + first_interval
    for site, standing in enumerate(standings):
        if fallback := standing.fallback:
            columns = (intervals - fallback.first_interval) % HORIZON
            power_w[site, :, covered_count:] = decode_power_vector(fallback.power_w)[:, columns]
    return power_w
