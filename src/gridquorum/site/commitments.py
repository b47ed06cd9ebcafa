"""Derives from a verified row the power that a site's set-points must draw, whatever state it has lost."""

from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.outcome import ScheduleReference, ScheduleRow
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import Commitment
from gridquorum.site.planner import LocalPlan
from gridquorum.site.tariff import has_own_devices


def create_commitment(
    schedule: ScheduleReference, row: ScheduleRow, plan: LocalPlan | None, controller: Controller
) -> Commitment:
    """`schedule` must bind. `plan` is the one behind the site's bid, if the site has it."""
    binding_interval, rest_power_w = schedule.binding_interval or row.first_interval, None
    if binding_interval == schedule.corrected_interval:
        rest_power_w = _find_rest_power_w(schedule.solve, binding_interval, row, plan, controller)
        binding_interval += rest_power_w is None
    return Commitment(
        schedule.height,
        schedule.solve,
        row.first_interval,
        binding_interval,
        row.power_w,
        rest_power_w,
        row.rest if rest_power_w is not None and has_own_devices(controller.planner) else None,
        not row.is_held,
    )


def _find_rest_power_w(
    solve: int, interval: int, row: ScheduleRow, plan: LocalPlan | None, controller: Controller
) -> tuple[int, ...] | None:
    """Return by market the draw in the rest of a corrected `interval`; None if the set-points stay.

    The site's own records take precedence, since the ledger knows of no outage or override.
    """
    if plan is not None:
        return tuple(plan.problem.compute_rest_power_w(plan.power_w).tolist())
    if row.is_held:
        return None
    mean_w = decode_power_vector(row.power_w)[:, interval - row.first_interval]
    if controller.planner.has_grid:
        return tuple(mean_w.tolist())
    bid, rest = controller.record.correction_bid, row.rest
    if bid is not None and bid.solve == solve:
        # A revision of the solve moves its start, and the stored bid may be older than that.
        start_ms = round((interval + 1 - bid.fraction) * INTERVAL_MS)
        if rest is None or abs(start_ms - rest.start_ms) <= 1:
            return bid.compute_rest_power_w(mean_w)
    return None if rest is None else rest.power_w
