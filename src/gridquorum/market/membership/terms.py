"""The parameters under which an interval is billed, however late that is."""

from gridquorum.protocol.changes import ParameterChange
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.stored_parameters import replace_parameters
from gridquorum.protocol.units import INTERVAL_MS


def rewind_parameters(members: Members, interval: int) -> Members:
    """Return `members` without the changes of parameters that applied after the end of `interval`."""
    changes = [
        applied
        for applied in members.changes
        if applied.time_ms // INTERVAL_MS <= interval or not isinstance(applied.change, ParameterChange)
    ]
    return members if len(changes) == len(members.changes) else Members(members.genesis, changes)


def rewind_changes(members: Members, interval: int) -> Members:
    """Return `members` without any change that applied after the end of `interval`."""
    heights = (applied.height for applied in members.changes if applied.time_ms // INTERVAL_MS > interval)
    height = next(heights, None)
    return members if height is None else members.rewind(height)


def get_billed_parameters(members: Members, height: int, interval: int) -> MarketParameters:
    """Return those under which the block at `height` has billed `interval`."""
    parameters = members.genesis.parameters
    for applied in members.changes:
        is_in_force = applied.height < height and applied.time_ms // INTERVAL_MS <= interval
        if is_in_force and isinstance(applied.change, ParameterChange):
            parameters = replace_parameters(parameters, applied.change.values)
    return parameters
