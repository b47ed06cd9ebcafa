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
    """What a plan that begins with the current interval assumes. Arrays are by site and market."""

    # When the set-points change.
    start_ms: int
    # A plan that is confirmed at this time or later binds only from the next interval.
    deadline_ms: int
    # The interval's mean, and the power in the rest of it, if the site changes nothing.
    expected_w: Annotated[Int64Array, BY_SITE]
    power_w: Annotated[Int64Array, BY_SITE]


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
    reference = ScheduleReference(plan.solve, height, document.root, None, plan.correction is not None)
    return Schedule(plan, reference), document


def confirm_schedule(schedule: Schedule, time_ms: int) -> Schedule:
    """time_ms is that of the block after the publishing one, whose finality a halt may have delayed."""
    binding_interval = max(schedule.plan.first_interval, time_ms // INTERVAL_MS + 1)
    if (correction := schedule.plan.correction) and time_ms < correction.deadline_ms:
        binding_interval = schedule.plan.first_interval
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
