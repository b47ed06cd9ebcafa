"""Local control: the site's ordinary problem, with penalties that rank its goals while no schedule applies.

Device limits are constraints. The goals follow in this order:

1. Serve the site's own loads.
2. Draw no heat beyond the repeated row, since no other site supplies it. Earlier intervals weigh more,
   because a schedule or a repaired source may still cover the later ones.
3. Repeat the row's supply of heat, on which other sites depend, and supply no more than that.
4. Return each store to its final level.
5. Minimize the devices' costs.

Electricity is free, since the grid balances it.
"""

from collections.abc import Iterable
from typing import Final

import numpy as np

from gridquorum.protocol.units import HEAT, HORIZON, VECTOR_SHAPE, FloatArray
from gridquorum.site.devices.model import PlanContext
from gridquorum.site.solver.program import Term

# Per kWh, in multiples of the site's highest marginal cost. Each ratio exceeds the factor by which a
# store's losses or a heat pump's COP convert one goal's energy into the next one's.
FINAL_LEVEL_PENALTY: Final = 4.0
TRADE_PENALTY: Final = 16.0
UNSUPPLIED_HEAT_PENALTIES: Final = np.linspace(96.0, 48.0, HORIZON)
UNSERVED_LOAD_PENALTY: Final = 1024.0
# In units of account per kWh. It outweighs the smoothing of a self-schedule.
MIN_MARGINAL_COST: Final = 0.05


def add_penalties(
    context: PlanContext, draw_terms: Iterable[Term], heat_exchange: int | None, heat_row_kw: FloatArray
) -> None:
    """`draw_terms` are those of all devices in both markets. `heat_exchange` is None if heat is fixed."""
    builder = context.builder
    scale = max(
        [MIN_MARGINAL_COST * context.account_unit_value, *map(builder.compute_max_marginal_cost, draw_terms)]
    )
    for term in context.unserved_load_terms:
        builder.add_cost(term, UNSERVED_LOAD_PENALTY * scale)
    for term in context.final_deficit_terms:
        builder.add_cost(term, FINAL_LEVEL_PENALTY * scale)
    if heat_exchange is None:
        return
    supply_kw = (-heat_row_kw).clip(0)
    repeated = builder.add_variable(-supply_kw, heat_row_kw)
    shortfall = builder.add_variable(0.0, supply_kw, TRADE_PENALTY * scale)
    surplus = builder.add_variable(0.0, np.inf, TRADE_PENALTY * scale)
    unsupplied = builder.add_variable(0.0, np.inf, UNSUPPLIED_HEAT_PENALTIES * scale)
    parts = [Term(variable, -1.0) for variable in (repeated, shortfall, unsupplied)]
    builder.add_row([Term(heat_exchange, 1.0), Term(surplus, 1.0), *parts], 0.0)


def compute_rounding_costs(account_unit_value: float) -> FloatArray:
    """Return what a pattern pays per kWh for missing heat and for surplus heat, by market and interval."""
    costs = np.zeros((2, *VECTOR_SHAPE))
    costs[0, HEAT], costs[1, HEAT] = UNSUPPLIED_HEAT_PENALTIES, TRADE_PENALTY
    return costs * (MIN_MARGINAL_COST * account_unit_value)
