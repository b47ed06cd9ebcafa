"""Merges vehicles into few groups, each of which a plan treats as one vehicle.

A vehicle takes a fixed share of its group's power, in proportion to its energy. Its *shape* is the largest
part of its energy that it can take in each interval, and a group's shape is the least of its members'. So
every plan of a group can be divided. The price is flexibility, which is least among similar vehicles.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.protocol.units import FloatArray

# A step's time grows with the third power of this (journal/fleet.md).
MAX_GROUP_COUNT: Final = 16


class Group(NamedTuple):
    members: list[int]
    # By member and interval: the part of the member's energy that it takes there at most.
    shapes: FloatArray


def group_vehicles(shapes: FloatArray, energies: FloatArray) -> list[Group]:
    """`shapes` is by vehicle and interval, and each row adds up to at least 1.

    The next merge is the one that least raises the sum of energy / sum(shape) over the groups. A group that
    fits no other gives up its flexibility instead. The last group has all of those, each at a constant rate.
    """
    members = {index: [index] for index in range(len(shapes))}
    merged, energies = shapes.copy(), energies.copy()
    rigid: list[int] = []
    if len(members) > MAX_GROUP_COUNT:
        # The diagonal has the cost of making a group rigid.
        costs = np.array([_compute_costs(merged, energies, index) for index in members])
        is_removed = np.zeros(len(shapes), bool)
        while len(members) + bool(rigid) > MAX_GROUP_COUNT:
            kept, removed = divmod(int(costs.argmin()), len(costs))
            is_removed[removed], costs[removed], costs[:, removed] = True, np.inf, np.inf
            if kept == removed:
                rigid += members.pop(removed)
                continue
            members[kept] += members.pop(removed)
            merged[kept] = np.minimum(merged[kept], merged[removed])
            energies[kept] += energies[removed]
            costs[kept] = costs[:, kept] = np.where(
                is_removed, np.inf, _compute_costs(merged, energies, kept)
            )
    groups = [Group(items, np.tile(merged[index], (len(items), 1))) for index, items in members.items()]
    if rigid:
        groups.append(Group(rigid, shapes[rigid] / shapes[rigid].sum(axis=1, keepdims=True)))
    return groups


def _compute_costs(shapes: FloatArray, energies: FloatArray, index: int) -> FloatArray:
    """Return the cost of merging the group at `index` with each other, and at `index` of making it rigid."""
    loads = energies / shapes.sum(axis=1)
    common_sums = np.minimum(shapes, shapes[index]).sum(axis=1)
    merged_loads = (energies + energies[index]) / common_sums.clip(1)
    costs = np.where(common_sums >= 1, merged_loads - loads - loads[index], np.inf)
    costs[index] = energies[index] - loads[index]
    return costs
