"""A schedule's document, and the vectors at which the next solve holds silent sites."""

from collections.abc import Sequence

import numpy as np
from msgspec import structs

from gridquorum.market.core.arrays import stack_vectors
from gridquorum.market.core.schedule import (
    CHUNK_SITE_COUNT,
    MAX_NAMED_HELD_SITE_COUNT,
    Plan,
    Schedule,
    compute_totals,
    expand_cuts,
)
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.market.topology.limit_flows import apply_net_sum
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.column_encoding import (
    Encoded,
    Numbers,
    PowerVectors,
    hash_leaves,
    hash_level,
    join_columns,
)
from gridquorum.protocol.encoding import decode_vector64, encode, encode_power_vector, encode_vector64
from gridquorum.protocol.index_sets import pack_indexes
from gridquorum.protocol.merkle import Document, hash_leaf
from gridquorum.protocol.outcome import RestPower, ScheduleReference, ScheduleRow, ScheduleSummary
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array


def publish_plan(plan: Plan, height: int, topology: Topology) -> tuple[Schedule, Document]:
    totals = compute_totals(plan.power_w, plan.rounds, topology.grid_sites, topology.members.final_intervals)
    cut_sites = [] if plan.is_cut is None else np.flatnonzero(plan.is_cut.any((1, 2))).tolist()
    first_cut_sites = tuple(cut_sites[:MAX_NAMED_HELD_SITE_COUNT])
    draw_w = encode_vector64(apply_net_sum(topology, decode_vector64(totals.draw_w), plan.power_w))
    totals = structs.replace(
        totals, draw_w=draw_w, cut_site_count=len(cut_sites), first_cut_sites=first_cut_sites
    )
    summary = ScheduleSummary(
        plan.solve,
        plan.first_interval,
        encode_vector64(plan.prices),
        encode_power_vector(plan.shift_w),
        totals,
        tuple((feeder, encode_vector64(premium)) for feeder, premium in plan.premiums),
        plan.margins,
        plan.amended_interval,
        plan.is_certified,
        plan.deniers,
        None if plan.relaxation is None else encode_vector64(plan.relaxation.prices),
    )
    site_count = len(plan.rounds)
    cells = (pack_indexes(np.flatnonzero(expand_cuts(plan)[site]).tolist()) for site in cut_sites)
    cut_indexes = np.zeros(site_count, np.int64)
    cut_indexes[cut_sites] = range(1, 1 + len(cut_sites))
    rows = join_columns(
        Numbers(np.arange(site_count), [len(ScheduleRow.__struct_fields__)]),
        Numbers(np.full(site_count, plan.first_interval)),
        Numbers(plan.rounds),
        PowerVectors(plan.power_w),
        _encode_site_premiums(topology.tree, plan),
        Encoded.from_values(((), *cells)).select(cut_indexes),
        _encode_rest_powers(plan, topology.grid_sites),
    )
    document = Document((leaf := encode(summary), *rows), hash_leaf(leaf) + hash_leaves(rows), hash_level)
    corrected_interval = None if plan.correction is None else plan.correction.interval
    reference = ScheduleReference(
        plan.solve, height, document.root, None, corrected_interval, plan.is_certified
    )
    return Schedule(plan, reference), document


def _encode_rest_powers(plan: Plan, grid_sites: Sequence[int]) -> Encoded:
    if (correction := plan.correction) is None:
        return Encoded.from_values([None]).select(np.zeros(len(plan.rounds), np.int64))
    row_w = plan.power_w[:, :, correction.interval - plan.first_interval].astype(np.int64)
    power_w = correction.set_points_w + correction.compute_changes_w(row_w)
    pairs = zip(power_w.tolist(), correction.compute_uncorrected_w(row_w, grid_sites).tolist(), strict=True)
    return Encoded.from_values(RestPower(correction.start_ms, *pair) for pair in pairs)


def _encode_site_premiums(tree: FeederTree, plan: Plan) -> Encoded:
    """Return by site its prices less the district's, or None if they are equal."""
    premiums = tree.get_node_prices(np.zeros_like(plan.prices), plan.premiums)
    keys = np.ravel_multi_index(tuple(tree.site_nodes.T), (tree.node_count,) * MARKET_COUNT)
    _, sites, indexes = np.unique(keys, return_index=True, return_inverse=True)
    distinct = premiums[tree.site_nodes[sites], np.arange(MARKET_COUNT)]
    return Encoded.from_values(encode_vector64(item) if item.any() else None for item in distinct).select(
        indexes
    )


def compute_held_vectors(
    schedule: Schedule | None, standings: Sequence[SiteDeclarations], first_interval: int
) -> Int64Array:
    """Return each site's last row, extended by its fallback or, without one, by that row's daily repeat."""
    if schedule is None:
        power_w, covered_count = np.zeros((len(standings), *VECTOR_SHAPE), np.int64), 0
    else:
        elapsed_count = first_interval - schedule.plan.first_interval
        power_w = np.roll(schedule.plan.power_w, -elapsed_count % HORIZON, axis=2)
        covered_count = max(HORIZON - elapsed_count, 0)
    if covered_count >= HORIZON:
        return power_w
    intervals = np.arange(covered_count, HORIZON) + first_interval
    for start in range(0, len(standings), CHUNK_SITE_COUNT):
        chunk = enumerate(standings[start : start + CHUNK_SITE_COUNT], start)
        fallbacks = {site: standing.fallback for site, standing in chunk if standing.fallback}
        vectors_w = stack_vectors([fallback.power_w for fallback in fallbacks.values()])
        first_intervals = np.array([fallback.first_interval for fallback in fallbacks.values()], np.int64)
        columns = (intervals - first_intervals[:, None, None]) % HORIZON
        power_w[list(fallbacks), :, covered_count:] = np.take_along_axis(vectors_w, columns, -1)
    return power_w
