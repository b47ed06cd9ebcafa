"""The grid contract and the feeder limits, by limit and direction as in `metering/limit_flows.py`."""

import numpy as np

from gridquorum.market.exchange.zones import UNLIMITED_W
from gridquorum.market.feeder_limits import compute_limits
from gridquorum.market.metering.limit_flows import DIRECTION_SIGNS, GRID_LIMIT
from gridquorum.market.settlement.rent import get_terms
from gridquorum.market.state import State
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, Int64Array


def list_limits(state: State, first_interval: int) -> dict[int, Int64Array]:
    """Return the limits of a plan's intervals. The grid's is first, and unlimited without a tariff."""
    topology = state.roster.topology
    grid_w = np.full((MARKET_COUNT, 2, HORIZON), UNLIMITED_W, np.int64)
    if tariff := state.accounts.tariffs.get(max(topology.grid_sites, default=-1)):
        terms = [get_terms(tariff, first_interval + column) for column in range(HORIZON)]
        grid_w[ELECTRICITY] = [[item.max_export_w for item in terms], [item.max_import_w for item in terms]]
        grid_w[ELECTRICITY] = grid_w[ELECTRICITY].clip(
            max=topology.connections_w[tariff.site, ELECTRICITY, ::-1, None]
        )
    feeders_w = compute_limits(topology, state.restrictions, first_interval)
    return {GRID_LIMIT: grid_w} | {
        1 + feeder: feeders_w[feeder].swapaxes(0, 1) * DIRECTION_SIGNS[:, None]
        for feeder in sorted(feeders_w)
    }
