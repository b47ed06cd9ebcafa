"""Keeps a site's metered electricity within a range by moving its own devices away from their plans.

Each step first undoes the earlier moves as far as the range allows, and then assigns the remaining excess to
the devices in a fixed order. No step starts or stops an on/off unit, or raises a load above its plan.
"""

from collections.abc import Iterator, Mapping, Sequence
from enum import IntEnum
from math import inf
from typing import Final, NamedTuple

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import SetPoints, Source
from gridquorum.site.control.present_power import (
    UPPER_LIMIT_TYPES,
    compute_ceiling_kw,
    compute_net_kw,
    get_rating_kw,
)
from gridquorum.site.control.records import TimedControls
from gridquorum.site.devices.model import DeviceModel, require_state
from gridquorum.site.forecast import Forecast

# An adjustment that is not renewed, as without the meter's values, ends after this long.
ADJUSTMENT_LIFETIME_MS: Final = 300_000
# Of the connection's width. A smaller change of all set-points together is not made.
DEADBAND_FRACTION: Final = 0.005
# A meter that is beyond the range for this long is a problem, whatever the devices are expected to do.
MAX_EXCESS_MS: Final = 60_000
RESOLUTION_KW: Final = 0.001
# A device with a shortfall is asked for no further change of up to this multiple of it.
MAX_BLOCKED_RATIO: Final = 2
# A zone pauses only this far inside its comfort band, so that it does not switch at every step.
ZONE_HYSTERESIS_K: Final = 0.5


class Rank(IntEnum):
    """The order in which devices move."""

    STORE = 0
    GENERATOR = 1
    DEFERRABLE_LOAD = 2
    # It unbalances the heat market.
    HEAT_COUPLED = 3
    CURTAILMENT = 4


_RANKS: Final[dict[type, Rank]] = {
    spec.Storage: Rank.STORE,
    spec.Generator: Rank.GENERATOR,
    spec.ShiftableLoad: Rank.DEFERRABLE_LOAD,
    spec.EvCharger: Rank.DEFERRABLE_LOAD,
    spec.EvFleet: Rank.DEFERRABLE_LOAD,
    spec.ThermalZone: Rank.DEFERRABLE_LOAD,
    spec.Chp: Rank.HEAT_COUPLED,
    spec.HeatPump: Rank.HEAT_COUPLED,
    spec.CurtailableLoad: Rank.CURTAILMENT,
    spec.Pv: Rank.CURTAILMENT,
}


class Flexibility(NamedTuple):
    """What one device can do now. Its powers are draws of electricity, so generation is negative."""

    name: str
    rank: Rank
    # Its draw per kW of its set-point.
    sign: int
    planned_kw: float
    # Its set-point, or its power if that stays below an upper limit.
    present_kw: float
    lowest_kw: float
    highest_kw: float
    # Whether a higher set-point would have no effect, since it is a limit that the device does not reach.
    is_unconstrained: bool = False
    # What it has not delivered of its set-point.
    shortfall_kw: float = 0.0

    def is_blocked(self, change_kw: float) -> bool:
        """A much larger change is still tried, since a small shortfall may come from a dead zone."""
        return 0 < change_kw * self.shortfall_kw <= MAX_BLOCKED_RATIO * self.shortfall_kw**2


def compute_draws(
    devices: Sequence[Flexibility], metered_kw: float, range_kw: tuple[float, float], max_step_kw: float
) -> tuple[dict[str, float], float]:
    """Return the draw of each device that must leave its plan, and the site's expected draw."""
    lower_kw, upper_kw = (
        min(range_kw[0], metered_kw + max_step_kw),
        max(range_kw[1], metered_kw - max_step_kw),
    )
    devices = sorted(devices, key=lambda item: item.rank)
    draws_kw = {item.name: _clip(item.present_kw, item.lowest_kw, item.highest_kw) for item in devices}
    site_kw = metered_kw + sum(draws_kw[item.name] - item.present_kw for item in devices)
    moved_names = set()
    for item in reversed(devices):
        undo_kw = item.planned_kw - draws_kw[item.name]
        change_kw = _clip(undo_kw, min(lower_kw - site_kw, 0), max(upper_kw - site_kw, 0))
        if item.is_blocked(change_kw):
            change_kw = 0.0
        if not item.is_unconstrained:
            draws_kw[item.name] += change_kw
            site_kw += change_kw
            if abs(undo_kw - change_kw) > RESOLUTION_KW:
                moved_names.add(item.name)
    for item in devices:
        is_solar = item.rank is Rank.CURTAILMENT and item.sign < 0
        # Solar output is curtailed only against an export, never to raise an import to the row.
        error_kw = _clip(site_kw, min(lower_kw, 0) if is_solar else lower_kw, upper_kw) - site_kw
        old_kw = draws_kw[item.name]
        new_kw = _clip(old_kw + error_kw, item.lowest_kw, item.highest_kw)
        is_raised = item.sign * (new_kw - old_kw) > 0
        is_useless = (is_raised and item.is_unconstrained) or item.is_blocked(new_kw - old_kw)
        if abs(new_kw - old_kw) > RESOLUTION_KW and not is_useless:
            draws_kw[item.name], site_kw = new_kw, site_kw + new_kw - old_kw
            moved_names.add(item.name)
    return {name: draw_kw for name, draw_kw in draws_kw.items() if name in moved_names}, site_kw


class SiteLimiter:
    """It has no clock or socket. Call `run_step` once the meter shows the effect of the latest set-points."""

    def __init__(self, controller: Controller, fallback_kw: tuple[float, float] | None) -> None:
        """`fallback_kw` is the range of the site's draw while no schedule applies."""
        self._controller, self._fallback_kw = controller, fallback_kw
        # The meter less the set-points, at the latest step.
        self._deviation_kw: float | None = None
        # Whether the site is above its range or exports beyond it, and the steps cannot or do not end that.
        self.is_exhausted = False
        self._excess_since_ms: int | None = None

    @property
    def deadband_kw(self) -> float:
        limits = self._controller.planner.specification.electricity
        return DEADBAND_FRACTION * (limits.max_draw_kw + limits.max_supply_kw)

    def list_electrical_devices(self) -> dict[str, spec.Device]:
        """Return by name those whose set-points move the site's electricity."""
        planner = self._controller.planner
        return {
            name: timeline.model.device
            for name, timeline in zip(self._controller.record.devices, planner.timelines, strict=True)
            if _get_sign(timeline.model, planner.forecast, planner.present_interval)
        }

    def run_step(
        self,
        time_ms: int,
        is_ledger_failing: bool,
        set_points: SetPoints,
        metered_kw: float,
        powers_kw: Mapping[str, float | None],
        shortfalls_kw: Mapping[str, float] = {},
        max_step_kw: float = inf,
    ) -> float:
        """Return the change of the site's draw that this step should cause.

        `powers_kw` has the measured powers, and None for each device that ignores its set-points.
        `shortfalls_kw` has the set-point less the power of each device that has not reached it.
        """
        controller, deadband_kw = self._controller, self.deadband_kw
        self._track_deviation(metered_kw - self._sum_set_points_kw(set_points))
        if (range_kw := self._find_range_kw(is_ledger_failing)) is None:
            self.release_devices(time_ms)
            return 0.0
        devices = list(self._list_flexibilities(time_ms, set_points, powers_kw, shortfalls_kw))
        draws_kw, site_kw = compute_draws(devices, metered_kw, range_kw, max_step_kw)
        self._track_excess(
            time_ms, range_kw, metered_kw, compute_draws(devices, metered_kw, range_kw, inf)[1]
        )
        changes_kw = [
            draws_kw.get(item.name, item.present_kw if item.is_unconstrained else item.planned_kw)
            - item.present_kw
            for item in devices
        ]
        is_material = sum(map(abs, changes_kw)) > deadband_kw
        for item in devices:
            current = controller.get_adjustment(item.name, time_ms)
            if item.name not in draws_kw:
                # A return to the plan needs no margin, or the last part of an adjustment would stay.
                if current is not None:
                    controller.set_adjustment(item.name, None, time_ms)
            elif is_material or current is not None:
                adjustment = self._create_adjustment(item, draws_kw[item.name], time_ms)
                if is_material or current is None or _needs_renewal(current, adjustment):
                    controller.set_adjustment(item.name, adjustment, time_ms)
        return (site_kw - metered_kw) * is_material

    def release_devices(self, time_ms: int) -> None:
        self.is_exhausted, self._excess_since_ms = False, None
        for name in self._controller.record.devices:
            if self._controller.get_adjustment(name, time_ms) is not None:
                self._controller.set_adjustment(name, None, time_ms)

    def is_active(self, is_ledger_failing: bool) -> bool:
        return self._find_range_kw(is_ledger_failing) is not None

    def is_excessive(self, is_ledger_failing: bool, draw_kw: float) -> bool:
        range_kw = self._find_range_kw(is_ledger_failing)
        return range_kw is not None and not self._is_within(range_kw, draw_kw)

    def _is_within(self, range_kw: tuple[float, float], draw_kw: float) -> bool:
        return min(range_kw[0], 0) - self.deadband_kw <= draw_kw <= range_kw[1] + self.deadband_kw

    def _track_excess(
        self, time_ms: int, range_kw: tuple[float, float], metered_kw: float, reachable_kw: float
    ) -> None:
        if self._is_within(range_kw, metered_kw):
            self._excess_since_ms = None
        elif self._excess_since_ms is None or time_ms < self._excess_since_ms:
            self._excess_since_ms = time_ms
        is_lasting = self._excess_since_ms is not None and time_ms - self._excess_since_ms >= MAX_EXCESS_MS
        self.is_exhausted = is_lasting or not self._is_within(range_kw, reachable_kw)

    def _track_deviation(self, deviation_kw: float) -> None:
        """A new correction has allowed for the deviation before it, or for the first one after a restart."""
        record = self._controller.record
        commitment = record.find_commitment(self._controller.interval)
        if commitment and commitment.rest_power_w and commitment.height != record.corrected_deviation[0]:
            allowed_kw = deviation_kw if self._deviation_kw is None else self._deviation_kw
            record.corrected_deviation = commitment.height, allowed_kw
            self._controller.on_change()
        self._deviation_kw = deviation_kw

    def _find_range_kw(self, is_ledger_failing: bool) -> tuple[float, float] | None:
        """Return None while the ledger's corrections keep the district's limits."""
        planner, interval = self._controller.planner, self._controller.interval
        commitment = self._controller.record.find_commitment(interval)
        if planner.has_left or (commitment is not None and not is_ledger_failing):
            return None
        if grids := [item for item in planner.specification.devices if isinstance(item, spec.Grid)]:
            # Its meter shows the district's import, so its range is the contract.
            export_kw, import_kw = (
                sum(_get_value(planner.forecast, getattr(grid, key), interval) for grid in grids)
                for key in ("max_export_kw", "max_import_kw")
            )
            return -export_kw, import_kw
        if commitment is None:
            return self._fallback_kw
        row_kw = float(commitment.compute_power_w(interval)[ELECTRICITY, 0]) / 1000
        if commitment.rest_power_w is None or commitment.binding_interval != interval:
            return row_kw, row_kw
        # That power is of the set-points alone. The correction has allowed for the deviation, which may end.
        deviation_kw = self._controller.record.corrected_deviation[1]
        return row_kw + min(deviation_kw, 0), row_kw + max(deviation_kw, 0)

    def _sum_set_points_kw(self, set_points: SetPoints) -> float:
        planner = self._controller.planner
        return sum(
            _get_sign(timeline.model, planner.forecast, planner.present_interval)
            * compute_net_kw(items[0].controls_kw.values())
            for timeline, items in zip(planner.timelines, set_points.devices.values(), strict=True)
        )

    def _list_flexibilities(
        self,
        time_ms: int,
        set_points: SetPoints,
        powers_kw: Mapping[str, float | None],
        shortfalls_kw: Mapping[str, float],
    ) -> Iterator[Flexibility]:
        controller, interval = self._controller, self._controller.interval
        site, forecast = controller.planner.specification, controller.planner.forecast
        for index, (name, items) in enumerate(set_points.devices.items()):
            timeline, source = controller.planner.timelines[index], items[0].source
            device, sign = timeline.model.device, _get_sign(timeline.model, forecast, interval)
            is_available = powers_kw.get(name, 0.0) is not None and not timeline.is_out_of_service(interval)
            is_free = is_available and source not in (Source.OVERRIDE, Source.HARD_LIMIT)
            if type(device) not in _RANKS or not sign or not is_free:
                continue
            planned_kw = compute_net_kw(timeline.get_controls(forecast, interval))
            planned_kw = compute_ceiling_kw(site, timeline, forecast, interval, planned_kw)
            state = controller.project_present_state(index, time_ms)
            bounds_kw = _find_bounds_kw(
                site, timeline.model, forecast, interval, state, planned_kw, source is Source.SITE_LIMIT
            )
            present_kw, power_kw = compute_net_kw(items[0].controls_kw.values()), powers_kw.get(name)
            is_unconstrained = False
            if isinstance(device, UPPER_LIMIT_TYPES):
                limit_kw = set_points.present_kw[name]
                is_unconstrained = source is not Source.SITE_LIMIT
                if power_kw is not None:
                    is_unconstrained |= power_kw < (1 - 4 * DEADBAND_FRACTION) * limit_kw
                    present_kw = min(power_kw, limit_kw)
            if source is not Source.SITE_LIMIT:
                bounds_kw = min(bounds_kw[0], present_kw), max(bounds_kw[1], present_kw)
            lowest_kw, highest_kw = sorted(sign * item for item in bounds_kw)
            yield Flexibility(
                name,
                _RANKS[type(device)],
                sign,
                sign * planned_kw,
                sign * present_kw,
                lowest_kw,
                highest_kw,
                is_unconstrained,
                sign * shortfalls_kw.get(name, 0.0),
            )

    def _create_adjustment(self, item: Flexibility, draw_kw: float, time_ms: int) -> TimedControls:
        controller, power_kw = self._controller, item.sign * draw_kw
        model = controller.planner.timelines[controller.find_device("site limit", item.name)[0]].model
        expiry_ms = time_ms + ADJUSTMENT_LIFETIME_MS
        if isinstance(model.device, spec.Generator | spec.Chp | spec.HeatPump):
            # The next interval's plan may start or stop it, and has other bounds.
            expiry_ms = min(expiry_ms, (controller.interval + 1) * INTERVAL_MS)
        controls_kw = dict(zip(model.control_names, (max(power_kw, 0.0), max(-power_kw, 0.0)), strict=False))
        return TimedControls(controls_kw, expiry_ms, time_ms)


def _find_bounds_kw(
    site: spec.SiteSpecification,
    model: DeviceModel[spec.Device],
    forecast: Forecast,
    interval: int,
    state: State,
    planned_kw: float,
    is_adjusted: bool,
) -> tuple[float, float]:
    """Return the lowest and the highest set-point."""
    device = model.device
    if isinstance(device, spec.Storage):
        fraction = ADJUSTMENT_LIFETIME_MS / INTERVAL_MS
        max_kw = get_rating_kw(site, device, forecast, interval)
        lowest_kw, highest_kw = (
            compute_net_kw(model.limit_controls(forecast, interval, state, controls_kw, fraction))
            for controls_kw in ([0.0, max_kw], [max_kw, 0.0])
        )
        return lowest_kw, highest_kw
    if isinstance(device, spec.Generator | spec.Chp):
        if device.min_on_kw is not None and planned_kw < device.min_on_kw / 2:
            return planned_kw, planned_kw
        min_kw = device.min_on_kw or _get_value(forecast, device.min_kw, interval)
        max_kw = get_rating_kw(site, device, forecast, interval)
        ramp_kw = max_kw if device.ramp_kw is None else device.ramp_kw
        return min(max(min_kw, planned_kw - ramp_kw), planned_kw), max(
            min(max_kw, planned_kw + ramp_kw), planned_kw
        )
    min_kw = 0.0
    if isinstance(device, spec.HeatPump):
        min_kw = device.min_on_kw or 0.0
    elif isinstance(device, spec.CurtailableLoad):
        min_kw = device.min_fraction * device.scale_kw * _get_value(forecast, device.profile, interval)
    elif isinstance(device, spec.ThermalZone) and state is not None:
        # It pauses only within its comfort band.
        bound_c = _get_value(forecast, device.max_c if device.gain < 0 else device.min_c, interval)
        margin_k = (require_state(state) - bound_c) * (1 if device.gain > 0 else -1)
        min_kw = 0.0 if margin_k > (0.0 if is_adjusted else ZONE_HYSTERESIS_K) else planned_kw
    return min(min_kw, planned_kw), planned_kw


def _needs_renewal(current: TimedControls, new: TimedControls) -> bool:
    return new.expiry_ms - current.expiry_ms > ADJUSTMENT_LIFETIME_MS // 4


def _get_sign(model: DeviceModel[spec.Device], forecast: Forecast, interval: int) -> int:
    """Return the draw of electricity per kW of the first control, which is 0 for a device without any."""
    controls_kw = np.eye(len(model.control_names), 1)
    return round(float(model.compute_draw_kw(forecast, interval, controls_kw)[ELECTRICITY, 0]))


def _get_value(forecast: Forecast, series: spec.Series, interval: int) -> float:
    return float(forecast.get_series(series, interval, 1)[0])


def _clip(value: float, lowest: float, highest: float) -> float:
    return min(max(value, lowest), highest)
