"""Merges vehicles into groups, and packs the groups into few lanes, each of which is one variable of a plan.

A vehicle takes a fixed share of its group's power, in proportion to its energy. Its *shape* is the largest
part of its energy that it can take in each interval, and a group's shape is the least of its members'. So
every plan of a group can be divided. The price is flexibility, which is least among similar vehicles.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.units import FloatArray

# A step's time grows faster than the square of this (journal/fleet.md).
MAX_LANE_COUNT: Final = 16


class Group(NamedTuple):
    members: list[int]
    # By member and interval: the part of the member's energy that it takes there at most.
    shapes: FloatArray

    @property
    def intervals(self) -> range:
        indexes = np.flatnonzero(self.shapes.any(axis=0))
        return range(indexes[0], indexes[-1] + 1)


def create_lanes(shapes: FloatArray, energies: FloatArray) -> list[list[Group]]:
    """`shapes` is by vehicle and interval, and each row adds up to at least 1. No lane's groups overlap."""
    lanes: list[list[Group]] = []
    ends: list[int] = []
    groups = [(group.intervals, group) for group in _group_vehicles(shapes, energies)]
    for intervals, group in sorted(groups, key=lambda item: item[0].start):
        index = next((index for index, end in enumerate(ends) if end <= intervals.start), len(ends))
        if index == len(ends):
            lanes.append([])
            ends.append(0)
        lanes[index].append(group)
        ends[index] = intervals.stop
    return lanes


def _group_vehicles(shapes: FloatArray, energies: FloatArray) -> list[Group]:
    """Merge groups of the busiest interval, until no interval has more than `MAX_LANE_COUNT`.

    The next merge is the one that least raises the sum of energy / sum(shape) over the groups. A group that
    fits no other gives up its flexibility instead. The last group has all of those, each at a constant rate.
    """
    members = {index: [index] for index in range(len(shapes))}
    merged, energies, is_removed = shapes.copy(), energies.copy(), np.zeros(len(shapes), bool)
    rigid: list[int] = []
    # By pair of groups. The diagonal has the cost of making a group rigid.
    costs = np.empty((0, 0))
    while (counts := np.count_nonzero(merged, axis=0)).max() + bool(rigid) > MAX_LANE_COUNT:
        if not costs.size:
            costs = np.array([_compute_costs(merged, energies, is_removed, index) for index in members])
        candidates = np.flatnonzero(merged[:, counts.argmax()])
        row, kept = divmod(int(costs[candidates].argmin()), len(costs))
        removed = int(candidates[row])
        is_removed[removed], costs[:, removed] = True, np.inf
        if kept == removed:
            rigid += members.pop(removed)
        else:
            members[kept] += members.pop(removed)
            merged[kept] = np.minimum(merged[kept], merged[removed])
            energies[kept] += energies[removed]
            costs[kept] = costs[:, kept] = _compute_costs(merged, energies, is_removed, kept)
        merged[removed] = 0.0
    groups = [Group(items, np.tile(merged[index], (len(items), 1))) for index, items in members.items()]
    if rigid:
        groups.append(Group(rigid, shapes[rigid] / shapes[rigid].sum(axis=1, keepdims=True)))
    return groups


def _compute_costs(
    shapes: FloatArray, energies: FloatArray, is_removed: NDArray[np.bool_], index: int
) -> FloatArray:
    """Return the cost of merging the group at `index` with each other, and at `index` of making it rigid."""
    loads = energies / shapes.sum(axis=1).clip(1)
    common_sums = np.minimum(shapes, shapes[index]).sum(axis=1)
    merged_loads = (energies + energies[index]) / common_sums.clip(1)
    costs = np.where((common_sums >= 1) & ~is_removed, merged_loads - loads - loads[index], np.inf)
    costs[index] = energies[index] - loads[index]
    return costs
