"""Passes a grid connection's trades and its place in the plan to its successor.

The connection itself stays in service, so the change moves no price and costs its former holder nothing.
"""

from functools import partial

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.settlement.positions import Position, compute_open_losses
from gridquorum.market.state import State
from gridquorum.protocol.units import Int64Array


def transfer_connection(state: State, site: int, successor: int) -> State:
    """`state` has both sites. Until its agent answers, solves hold `successor` as they would `site`."""
    standings, schedule, warm_start = list(state.membership.declarations), state.schedule, state.warm_start
    if fallback := standings[site].fallback:
        standings[successor] = replace(standings[successor], fallback=replace(fallback, site=successor))
    if schedule is not None:
        power_w = _move_row(schedule.plan.power_w, site, successor)
        schedule = replace(schedule, plan=replace(schedule.plan, power_w=power_w))
    if warm_start is not None:
        warm_start = replace(warm_start, reference_w=_move_row(warm_start.reference_w, site, successor))
    return replace(
        _transfer_trades(state, site, successor),
        membership=replace(state.membership, declarations=tuple(standings)),
        is_site_expected=state.is_site_expected | (np.arange(len(standings)) == successor),
        schedule=schedule,
        warm_start=warm_start,
    )


def _transfer_trades(state: State, site: int, successor: int) -> State:
    settlement, first_interval = state.settlement, state.roster.members.unmetered_intervals[site]
    transfer = partial(_transfer_position, site=site, successor=successor)
    positions = {
        interval: position.apply_to_trades(transfer) if interval >= first_interval else position
        for interval, position in settlement.positions.items()
    }
    tariffs = dict(settlement.tariffs)
    if site in tariffs:
        tariffs[successor] = replace(tariffs[site], site=successor)
    losses_micros = compute_open_losses(state.roster.topology, list(positions.values()))
    state = replace(state, settlement=replace(settlement, positions=positions, tariffs=tariffs))
    return state.replace_clearing(replace(settlement.clearing, open_losses_micros=losses_micros))


def _transfer_position(position: Position, site: int, successor: int) -> Position:
    return replace(
        position,
        packed_power_w=pack_array(_move_row(position.power_w, site, successor)),
        packed_traded_micros=pack_array(_move_row(position.traded_micros, site, successor)),
        rents={successor if key == site else key: rent for key, rent in position.rents.items()},
    )


def _move_row(values: Int64Array, source: int, target: int) -> Int64Array:
    moved = values.copy()
    moved[target], moved[source] = values[source], 0
    return moved
