"""The feeders of rules 3, none of them nested. Node ROOT is the district, and node `1 + f` feeder `f`."""

from typing import Final

import numpy as np

from gridquorum.protocol.members import Members
from gridquorum.protocol.units import Int64Array

ROOT: Final = 0


def get_node(feeder: int | None) -> int:
    return ROOT if feeder is None else 1 + feeder


def find_site_nodes(members: Members) -> Int64Array:
    """Return by site and market the node to which the site is attached."""
    return np.array([list(map(get_node, members.get_site_feeders(card))) for card in members.sites], np.int64)
