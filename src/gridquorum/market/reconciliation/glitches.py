"""Finds the glitches that a meter's own readings do not show, and repairs those whose meter is identified.

A register that is wrong for a while leaves two opposite residuals in its balance. A theft leaves no second
one. Neither of the two counts towards a gap, but several such pairs in a day open a case, since a site could
move energy to other prices with them.
"""

from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.installations import NO_INDEX
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.validation import MATCH_DIVISOR, MAX_GLITCH_INTERVAL_COUNT, are_opposite
from gridquorum.market.reconciliation.residuals import Residuals, Segments, find_segments, sum_gaps
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# For one balance in a day: more large glitches open a case, and more of any size are not repaired.
MAX_LARGE_GLITCH_COUNT: Final = 2
MAX_REPAIR_COUNT: Final = 4
# A large glitch is this many thresholds, which the gain errors of honest meters cannot cause.
LARGE_GLITCH_FACTOR: Final = 3
# On each side: the intervals whose median is a meter's usual energy.
NEIGHBOUR_COUNT: Final = 3
# The evidence against a meter, strongest first: its second balance shows the glitch; no second balance
# excludes it; its gateway has seen one of the two steps; the repair makes its series regular.
CONFIRMED, POSSIBLE, MARKED, REGULAR = range(4)
# A tally is by glitch and kind of evidence. It has the number of such meters, and the sum of their indexes.
TALLY_SHAPE: Final = (REGULAR + 1, 2)

# A step between two readings beside a boundary lies in both intervals.
_MAX_STEP_INTERVAL_COUNT: Final = 2

Span = tuple[int, int]


class Glitch(Record, frozen=True):
    node: int
    market: int
    # Ranges of intervals. The excess is about `amount_wh` in the first, and its negative in the second.
    spans: tuple[Span, Span]
    amount_wh: int
    # Whether all meters have measured both spans. Otherwise a silent meter's slack may hide the second.
    is_exact: bool
    is_large: bool = False


class Repair(Record, frozen=True):
    meter: int
    market: int
    # By interval. They sum to 0.
    changes_wh: Int64Array


def find_glitches(
    residuals: Residuals, slack_wh: Int64Array, first_node: int, billed_count: int
) -> list[Glitch]:
    """The first two arguments are a result of `compute_residuals`. A glitch of a later day is left to it."""
    segments = find_segments(residuals.has_open_meter, residuals.has_estimate)
    sums_wh, glitches = segments.sum_values(residuals.excess_wh), []
    is_large = (np.abs(sums_wh) > residuals.threshold_wh) & segments.is_end
    # What the slack cannot explain.
    certain_wh = np.maximum(residuals.excess_wh - slack_wh[1], -residuals.excess_wh - slack_wh[0])
    is_spike = certain_wh > residuals.threshold_wh
    for row, market in np.argwhere((is_large.sum(2) > 1) | is_spike.any(2)).tolist():
        key, threshold_wh = (row, market), residuals.threshold_wh[row, market]
        exact = [
            Glitch(first_node + row, market, spans, amount_wh, True, abs(amount_wh) > limit_wh)
            for spans, amount_wh in _pair_segments(
                Segments(*(item[key] for item in segments)), sums_wh[key], is_large[key]
            )
            for limit_wh in [LARGE_GLITCH_FACTOR * int(threshold_wh[spans[0][0] : spans[1][1]].max())]
        ]
        spikes_wh = certain_wh[key] * is_spike[key]
        for span in (span for glitch in exact for span in glitch.spans):
            spikes_wh[slice(*span)] *= span[1] - span[0] > 1
        pairs = _pair_spikes(residuals.excess_wh[key], slack_wh[:, row, market], threshold_wh, spikes_wh)
        glitches += [*exact, *(Glitch(first_node + row, market, *pair, is_exact=False) for pair in pairs)]
    return [glitch for glitch in glitches if min(glitch.spans)[0] < billed_count]


def carry_glitches(glitches: Sequence[Glitch], billed_count: int) -> tuple[Glitch, ...]:
    """Return those that end in the next day, with its indexes. They only excuse their residuals there."""
    return tuple(
        Glitch(item.node, item.market, (first, last), item.amount_wh, is_exact=False)
        for item in glitches
        for first, last in [[(start - billed_count, stop - billed_count) for start, stop in item.spans]]
        if max(first[1], last[1]) > 0
    )


def compute_doubts_wh(glitches: Sequence[Glitch], has_open_meter: Mask, index: int) -> Int64Array:
    """Return by sign, node and market the residual that `glitches` excuse in the interval with `index`.

    A step that may lie anywhere in its span is excused once: where the gap tests next weigh a gap's total.
    """
    doubts_wh = np.zeros((2, *has_open_meter.shape[:2]), np.int64)
    for glitch in glitches:
        for (start, stop), amount_wh in zip(glitch.spans, (glitch.amount_wh, -glitch.amount_wh), strict=True):
            if not start <= index < stop:
                continue
            is_open = has_open_meter[glitch.node, glitch.market, max(start, 0) : index + 1]
            if glitch.is_exact or (is_open[:-1].all() and (index == stop - 1 or not is_open[-1])):
                doubt_wh = abs(amount_wh) + abs(amount_wh) // MATCH_DIVISOR
                doubts_wh[int(amount_wh < 0), glitch.node, glitch.market] += doubt_wh
    return doubts_wh


def count_glitches(glitches: Sequence[Glitch], node_count: int) -> Int64Array:
    counts = np.zeros((node_count, MARKET_COUNT), np.int64)
    for glitch in glitches:
        counts[glitch.node, glitch.market] += 1
    return counts


def select_repairable(glitches: Sequence[Glitch], has_case: Mask) -> tuple[Glitch, ...]:
    """`has_case` is by node. The energy of a balance with a case stays as it was signed."""
    exact = [item for item in glitches if item.is_exact and not has_case[item.node]]
    counts = count_glitches(exact, len(has_case))
    return tuple(item for item in exact if counts[item.node, item.market] <= MAX_REPAIR_COUNT)


def tally_evidence(
    network: MeterNetwork,
    residuals: Residuals,
    glitches: Sequence[Glitch],
    meters: Int64Array,
    series: Series,
    rows_wh: Int64Array,
) -> Int64Array:
    """Return the tally of `meters`. `series` and the scheduled `rows_wh` are theirs."""
    tally = np.zeros((len(glitches), *TALLY_SHAPE), np.int64)
    nodes = np.stack((network.downstream_nodes[meters], network.upstream_nodes[meters]))
    present_nodes = set(nodes.ravel().tolist())
    for index, glitch in enumerate(glitches):
        if glitch.node not in present_nodes:
            continue
        market, cells = glitch.market, np.r_[slice(*glitch.spans[0]), slice(*glitch.spans[1])]
        is_installed = (series.quality[:, market, cells] != Quality.ABSENT).all(1)
        rows = np.flatnonzero((nodes[..., market] == glitch.node).any(0) & is_installed)
        other_nodes = nodes[:, rows, market].sum(0) - glitch.node
        verdicts = {
            node: _check_other_balance(network, residuals, glitch, node) for node in set(other_nodes.tolist())
        }
        is_confirmed, is_excluded = (
            np.isin(other_nodes, [node for node, item in verdicts.items() if item is verdict])
            for verdict in (True, False)
        )
        is_marked = 2 * np.abs(series.offset_wh[rows, market][:, cells]).max(1) >= abs(glitch.amount_wh)
        # The series of a meter without readings is regular by construction, so it excludes no other meter.
        is_regular = np.ones(len(rows), np.bool_)
        if len(cells) == 2:
            changes_wh = np.outer(_get_signs(network, glitch, meters[rows]), (1, -1)) * glitch.amount_wh
            is_regular = _find_regular(series.net_wh[rows, market], rows_wh[rows, market], cells, changes_wh)
        evidence = np.stack((is_confirmed, np.ones_like(is_marked), is_marked, is_regular)) & ~is_excluded
        tally[index] = np.stack((evidence.sum(1), evidence @ meters[rows]), 1)
    return tally


def identify_meters(glitches: Sequence[Glitch], tally: Int64Array) -> Iterator[tuple[Glitch, int]]:
    """Yield each glitch for which some kind of evidence names exactly one meter, with that meter."""
    starts: dict[tuple[int, int], list[int]] = {}
    # Both balances of a check meter show its glitch.
    for glitch, rows in sorted(zip(glitches, tally.tolist(), strict=True), key=lambda item: -item[0].node):
        if (meter := next((meter for count, meter in rows if count == 1), None)) is None:
            continue
        known_starts, (start, stop) = starts.setdefault((meter, glitch.market), []), glitch.spans[0]
        if not any(start <= index < stop for index in known_starts):
            known_starts.extend(range(start, stop))
            yield glitch, meter


def plan_repair(
    network: MeterNetwork, residuals: Residuals, glitch: Glitch, meter: int, series: Series, row: int
) -> Repair:
    """`meter` has `row` of `series`. A step within a gap in its readings was spread over that gap."""
    market, (sign,) = glitch.market, _get_signs(network, glitch, np.array([meter]))
    changes_wh = np.zeros_like(series.net_wh[row, market])
    for (start, stop), amount_wh in zip(glitch.spans, (glitch.amount_wh, -glitch.amount_wh), strict=True):
        is_marked = 2 * np.abs(series.offset_wh[row, market, start:stop]) >= abs(amount_wh)
        excess_wh = np.sign(amount_wh) * residuals.excess_wh[glitch.node, market, start:stop]
        is_step = np.arange(len(changes_wh)) == start + np.lexsort((excess_wh, is_marked))[-1]
        cells = np.flatnonzero(sum_gaps(is_step.astype(np.int64), series.is_open[row, market]))
        changes_wh[cells] += np.diff(sign * amount_wh * np.arange(len(cells) + 1) // len(cells))
    return Repair(meter, market, changes_wh)


def deduct_repairs(network: MeterNetwork, residuals: Residuals, repairs: Sequence[Repair]) -> Residuals:
    excess_wh = residuals.excess_wh.copy()
    for meter, market, changes_wh in ((item.meter, item.market, item.changes_wh) for item in repairs):
        if (node := network.downstream_nodes[meter, market]) != NO_INDEX:
            excess_wh[node, market] -= changes_wh
        if (node := network.upstream_nodes[meter, market]) != NO_INDEX:
            excess_wh[node, market] += network.get_upstream_signs(np.array(meter)) * changes_wh
    return replace(residuals, excess_wh=excess_wh * network.has_balance[..., None])


def _pair_segments(
    segments: Segments, sums_wh: Int64Array, is_large: Mask
) -> Iterator[tuple[tuple[Span, Span], int]]:
    ends = np.flatnonzero(is_large)
    unpaired = list(
        zip(segments.starts[ends].tolist(), (ends + 1).tolist(), sums_wh[ends].tolist(), strict=True)
    )
    while unpaired:
        start, stop, first_wh = unpaired.pop(0)
        for index, (later_start, later_stop, later_wh) in enumerate(unpaired):
            if later_start - stop >= MAX_GLITCH_INTERVAL_COUNT:
                break
            if are_opposite(first_wh, later_wh):
                del unpaired[index]
                yield ((start, stop), (later_start, later_stop)), (first_wh - later_wh) // 2
                break


def _pair_spikes(
    excess_wh: Int64Array, slack_wh: Int64Array, threshold_wh: Int64Array, spikes_wh: Int64Array
) -> Iterator[tuple[tuple[Span, Span], int]]:
    """Pair each spike with the intervals that show or can hide its opposite. A theft's spikes recur."""
    for index in np.flatnonzero(spikes_wh).tolist():
        sign, start = int(np.sign(excess_wh[index])), max(index - MAX_GLITCH_INTERVAL_COUNT, 0)
        window = slice(start, index + MAX_GLITCH_INTERVAL_COUNT + 1)
        rivals_wh = spikes_wh[window] * (sign * excess_wh[window] > 0)
        if np.count_nonzero(2 * rivals_wh >= spikes_wh[index]) > _MAX_STEP_INTERVAL_COUNT:
            continue
        shown_wh, least_wh = -sign * excess_wh[window], spikes_wh[index] - spikes_wh[index] // MATCH_DIVISOR
        room_wh = shown_wh + threshold_wh[window] + slack_wh[int(sign > 0), window]
        # A step within a gap in a meter's readings is spread over that gap.
        spread = np.flatnonzero((shown_wh > threshold_wh[window]) & slack_wh[:, window].any(0))
        if shown_wh.max() >= least_wh:
            first = last = int(shown_wh.argmax())
        elif shown_wh[spread].sum() >= least_wh:
            first, last = spread[[0, -1]].tolist()
        elif room_wh.max() >= least_wh and start + room_wh.argmax() != index:
            run_numbers = np.cumsum(room_wh < least_wh)
            is_in_run = (room_wh >= least_wh) & (run_numbers == run_numbers[room_wh.argmax()])
            first, last = np.flatnonzero(is_in_run)[[0, -1]].tolist()
        else:
            continue
        yield ((index, index + 1), (start + first, start + last + 1)), int(excess_wh[index])


def _check_other_balance(
    network: MeterNetwork, residuals: Residuals, glitch: Glitch, node: int
) -> bool | None:
    """Return whether `node` has the opposite of `glitch`, or None if it could not show that."""
    if node == NO_INDEX or not network.has_balance[node, glitch.market]:
        return None
    key, sums_wh, threshold_wh = (node, glitch.market), [], 0
    for start, stop in glitch.spans:
        is_open = residuals.has_open_meter[key][[max(start - 1, 0), stop - 1]].any()
        if is_open or residuals.has_estimate[key][start:stop].any():
            return None
        sums_wh.append(int(residuals.excess_wh[key][start:stop].sum()))
        threshold_wh = max(threshold_wh, int(residuals.threshold_wh[key][start:stop].max()))
    is_shown = are_opposite(glitch.amount_wh, (sums_wh[0] - sums_wh[1]) // 2)
    # Noise can hide a glitch more easily than it can imitate one.
    return is_shown if abs(glitch.amount_wh) > threshold_wh * (1 if is_shown else 2) else None


def _get_signs(network: MeterNetwork, glitch: Glitch, meters: Int64Array) -> Int64Array:
    """Return the sign of the change in each meter's net energy that removes a positive excess."""
    is_upstream = network.upstream_nodes[meters, glitch.market] == glitch.node
    return np.where(is_upstream, -network.get_upstream_signs(meters), 1)


def _find_regular(net_wh: Int64Array, rows_wh: Int64Array, cells: Int64Array, changes_wh: Int64Array) -> Mask:
    """Return whether `changes_wh` bring `cells` far closer to the neighbouring energies, or deviations."""
    values_wh, misfits_wh = np.stack((net_wh, net_wh - rows_wh)), np.zeros((2, 2, len(net_wh)), np.int64)
    for cell, change_wh in zip(cells.tolist(), changes_wh.T, strict=True):
        window = range(max(cell - NEIGHBOUR_COUNT, 0), min(cell + NEIGHBOUR_COUNT + 1, net_wh.shape[1]))
        neighbours_wh = np.sort(values_wh[..., [index for index in window if index not in cells]])
        errors_wh = values_wh[..., cell] - neighbours_wh[..., (neighbours_wh.shape[2] - 1) // 2]
        misfits_wh += np.abs(np.stack((errors_wh, errors_wh + change_wh)))
    old_wh, new_wh = misfits_wh.min(1)
    return np.asarray(MATCH_DIVISOR * new_wh < old_wh)
