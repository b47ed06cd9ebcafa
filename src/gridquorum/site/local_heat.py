"""Under local control, a site's own heat sources precede any draw that no supplier repeats."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from gridquorum.protocol.units import FloatArray
from gridquorum.site.devices.model import PlanContext
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import Chp, Device, Generator, HeatPump

# In units of account per kWh. It outweighs the smoothing of a self-schedule.
EXCESS_HEAT_SURCHARGE: Final = 0.01


def add_excess_heat_cost(
    context: PlanContext, devices: Iterable[Device], exchange: int, free_draw_kw: FloatArray
) -> None:
    """Price heat above `free_draw_kw` just over the dearest source in `devices`, given a source or supply."""
    costs = [cost for device in devices if (cost := _compute_max_heat_cost(context, device)) is not None]
    if not costs and free_draw_kw.min() >= 0:
        return
    cost = max([*costs, 0.0]) + EXCESS_HEAT_SURCHARGE * context.account_unit_value
    excess, unused = (context.builder.add_variable(0.0, np.inf, item) for item in (cost, 0.0))
    context.builder.add_row([Term(exchange, 1.0), Term(excess, -1.0), Term(unused, 1.0)], free_draw_kw)


def _compute_max_heat_cost(context: PlanContext, device: Device) -> float | None:
    """Return None if `device` makes no heat. A self-schedule takes electricity as free."""
    if isinstance(device, HeatPump):
        return 0.0
    if not isinstance(device, Generator | Chp):
        return None
    heat_ratio = device.heat_to_power_ratio if isinstance(device, Chp) else float(device.market == "heat")
    cost = float(context.get_series(device.cost_per_kwh).max()) + 2 * device.quadratic_cost * device.max_kw
    return cost / heat_ratio if heat_ratio else None
