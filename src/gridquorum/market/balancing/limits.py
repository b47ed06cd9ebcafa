"""The grid contract and the feeder limits, by limit and direction as in `topology/limit_flows.py`."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import BalancingInput
from gridquorum.market.core.tariffs import GridTerms, get_terms
from gridquorum.market.topology.feeder_limits import UNLIMITED_W, compute_limits
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT, split_directions, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, Int64Array


def list_limits(inputs: BalancingInput, first_interval: int) -> dict[int, Int64Array]:
    """Return the limits of a plan's intervals. The grid's is first, and unlimited without a tariff."""
    topology = inputs.topology
    grid_w = np.full((MARKET_COUNT, 2, HORIZON), UNLIMITED_W, np.int64)
    if tariff := inputs.tariffs.get(max(topology.grid_sites, default=-1)):
        terms = [get_terms(tariff, first_interval + column) for column in range(HORIZON)]
        grid_w[ELECTRICITY] = _stack_contract(topology, terms)
    return {GRID_LIMIT: grid_w} | _list_feeder_limits(inputs, first_interval)


def list_current_limits(inputs: BalancingInput, interval: int) -> Int64Array:
    """Return every limit in the current interval, which a plan must have covered.

    The rows may pass the grid contract, since they balance only within the tolerance, and the connection's
    site may have devices of its own. The grid's limit includes that excess.
    """
    topology, position = inputs.topology, inputs.positions[interval]
    limits_w = np.full((topology.tree.node_count, MARKET_COUNT, 2), UNLIMITED_W, np.int64)
    if terms := get_current_terms(inputs, interval):
        traded_terms = position.get_grid_terms(topology.grid_sites[-1]) or terms
        traded_w, contract_w = _stack_contract(topology, [traded_terms, terms]).T
        scheduled_w = sum_by_limit(topology, position.power_w.astype(np.int64))[GRID_LIMIT]
        if (drift := inputs.balancing.drift).interval == interval:
            # A flow outside the rows cancels this part of them.
            scheduled_w -= drift.corrected_rows.added_shift_w
        excess_w = (split_directions(scheduled_w)[ELECTRICITY] - traded_w).clip(0)
        limits_w[GRID_LIMIT, ELECTRICITY] = contract_w + excess_w
    for limit, feeder_w in _list_feeder_limits(inputs, interval).items():
        limits_w[limit] = feeder_w[..., 0]
    return limits_w


def list_watched_limits(inputs: BalancingInput, interval: int) -> Int64Array:
    """Return the flows past which a correction is due.

    Once the price includes the excess price, a correction would find no relief that is cheaper than the
    excess. So only the connection then limits the flow.
    """
    limits_w, topology = list_current_limits(inputs, interval), inputs.topology
    if terms := get_current_terms(inputs, interval):
        price = inputs.positions[interval].shadow_prices[ELECTRICITY]
        is_priced = [terms.is_excess_priced(price, is_import) for is_import in (False, True)]
        grid_w, connection_w = (
            limits_w[GRID_LIMIT, ELECTRICITY],
            topology.connections_w[topology.grid_sites[-1], ELECTRICITY, ::-1],
        )
        np.maximum(grid_w, connection_w, out=grid_w, where=is_priced)
    return limits_w


def get_current_terms(inputs: BalancingInput, interval: int) -> GridTerms | None:
    """Return the grid connection's latest terms for the current interval, if it has traded under any."""
    grid = max(inputs.topology.grid_sites, default=-1)
    tariff, terms = inputs.tariffs.get(grid), inputs.positions[interval].get_grid_terms(grid)
    if terms and tariff and tariff.first_interval <= interval:
        return get_terms(tariff, interval)
    if terms and tariff and tariff.first_interval == interval + 1 and tariff.current_limits_w:
        return replace(
            terms, max_import_w=tariff.current_limits_w[0], max_export_w=tariff.current_limits_w[1]
        )
    return terms


def _stack_contract(topology: Topology, terms: list[GridTerms]) -> Int64Array:
    contract_w = np.array([(item.max_export_w, item.max_import_w) for item in terms], np.int64).T
    # The connection's own supply is the district's draw.
    return contract_w.clip(max=topology.connections_w[topology.grid_sites[-1], ELECTRICITY, ::-1, None])


def _list_feeder_limits(inputs: BalancingInput, first_interval: int) -> dict[int, Int64Array]:
    ranges_w = sorted(compute_limits(inputs.topology, inputs.restrictions, first_interval).items())
    return {1 + feeder: range_w.swapaxes(0, 1) * DIRECTION_SIGNS[:, None] for feeder, range_w in ranges_w}
