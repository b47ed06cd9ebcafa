"""The plan that a site follows while no schedule applies."""

from collections.abc import Callable, Sequence

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray, Int64Array
from gridquorum.site.problem import W_PER_KW, LocalPlan, LocalProblem
from gridquorum.site.specification import Chp, CurtailableLoad, Device, ThermalZone

# Its arguments are the `free_heat_kw` and the `fixed_controls_kw` of a `PlanContext`.
ProblemBuilder = Callable[[FloatArray | None, dict[int, FloatArray]], LocalProblem]


def plan_local_control(
    build_problem: ProblemBuilder, devices: Sequence[Device], heat_w: Int64Array | None
) -> LocalPlan:
    """`heat_w` is the trade of heat that the site repeats, or None before its first row."""
    if heat_w is None:
        heat_w = np.zeros(HORIZON, np.int64)
        # A running CHP would change the output from which the first row ramps.
        mask = [isinstance(device, Chp) and device.ramp_kw is not None for device in devices]
        fixed_controls_kw = _plan_devices(build_problem, mask, None)
    else:
        # A supply is tracked at any cost, so the loads that it could displace are planned first.
        is_supplier = bool(heat_w.min() < 0)
        mask = [is_supplier and isinstance(device, CurtailableLoad | ThermalZone) for device in devices]
        fixed_controls_kw = _plan_devices(build_problem, mask, heat_w / W_PER_KW)
    return build_problem(heat_w.clip(0) / W_PER_KW, fixed_controls_kw).find_self_schedule(heat_w)


def _plan_devices(
    build_problem: ProblemBuilder, mask: Sequence[bool], free_heat_kw: FloatArray | None
) -> dict[int, FloatArray]:
    """Return by index the set-points of the devices in `mask`, in a self-schedule that tracks no supply."""
    if not any(mask):
        return {}
    controls_kw = build_problem(free_heat_kw, {}).find_self_schedule().get_controls()
    return {index: controls_kw[index] for index, is_selected in enumerate(mask) if is_selected}
