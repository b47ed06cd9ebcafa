"""What the powers that devices report say about a site's loads."""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from typing import Final

import numpy as np

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import MARKET_COUNT, FloatArray
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import SetPoints, Source
from gridquorum.site.control.present_power import compute_net_kw
from gridquorum.site.forecasting.load_attribution import LoadColumn
from gridquorum.site.forecasting.power_log import PowerLog
from gridquorum.site.planner import SitePlanner

# Of the rating. A power in W instead of kW is far beyond it.
MAX_POWER_RATIO: Final = 2


class DevicePowers:
    """A load's power measures its column. Any other device's difference from its set-point is not load."""

    def __init__(
        self,
        site: spec.SiteSpecification,
        devices: Mapping[str, spec.Device],
        columns: Mapping[str, LoadColumn],
    ) -> None:
        self._site, self._devices, self._columns = site, devices, columns
        self._loads = {
            name: device
            for name, device in devices.items()
            if isinstance(device, spec.FixedLoad | spec.CurtailableLoad) and device.profile in columns
        }
        self._logs = defaultdict[str, PowerLog](PowerLog)

    def check_power(self, location: str, name: str, power_kw: float) -> None:
        if isinstance(device := self._devices[name], spec.Grid):
            raise InputError(f"{location}: a grid has no `power_kw`")
        if (load := self._loads.get(name)) is not None:
            column = self._columns[str(load.profile)]
            rating_kw = column.scale_kw * max(column.max_value, -column.min_value)
        elif isinstance(max_kw := getattr(device, "max_kw", None), float):
            rating_kw = max_kw
        else:
            widths_kw = [item.max_draw_kw + item.max_supply_kw for item in self._site.limits]
            rating_kw = max(*widths_kw, getattr(device, "peak_kw", 0.0), getattr(device, "scale_kw", 0.0))
        if abs(power_kw) > MAX_POWER_RATIO * rating_kw:
            raise InputError(
                f"{location}: `power_kw` = {power_kw:g} is far beyond the {rating_kw:g} kW that the device "
                "can have; check the unit"
            )

    def add_power(
        self, name: str, power_kw: float, time_ms: int, planner: SitePlanner | None, set_points: SetPoints
    ) -> None:
        sample_kw: FloatArray | None = np.array([power_kw]) if name in self._loads else None
        if planner is not None and (items := set_points.devices.get(name)):
            timeline, interval = (
                planner.timelines[list(set_points.devices).index(name)],
                planner.present_interval,
            )
            set_point_kw = compute_net_kw(items[0].controls_kw.values())
            if name not in self._loads:
                excess_kw = (power_kw - set_point_kw) * np.eye(len(timeline.model.control_names), 1)
                sample_kw = timeline.model.compute_draw_kw(planner.forecast, interval, excess_kw)[:, 0]
            elif isinstance(self._loads[name], spec.CurtailableLoad):
                # While it is curtailed, its power is not its demand.
                sample_kw = sample_kw if set_points.present_kw[name] > set_point_kw else None
            elif items[0].source is Source.OVERRIDE or timeline.is_out_of_service(interval):
                sample_kw = None
        self._logs[name].add_sample(time_ms, sample_kw)

    def compute_values(self, interval: int) -> dict[str, float]:
        """Return the mean in `interval` of each column of which a load has reported enough."""
        return self._compute_values(self._columns, lambda log: log.compute_mean_kw(interval))

    def get_latest_values(self, column_names: Collection[str]) -> dict[str, float]:
        return self._compute_values(column_names, lambda log: log.latest_kw)

    def sum_deviations_kw(self, interval: int) -> FloatArray:
        """Return by market how far the devices that are not loads have drawn more than their set-points."""
        means_kw = [
            log.compute_mean_kw(interval) for name, log in self._logs.items() if name not in self._loads
        ]
        return sum((item for item in means_kw if item is not None), np.zeros(MARKET_COUNT))

    def _compute_values(
        self, column_names: Collection[str], get_power_kw: Callable[[PowerLog], FloatArray | None]
    ) -> dict[str, float]:
        """The loads of one column share its value, so those that report stand for the others."""
        totals_kw = defaultdict[str, FloatArray](lambda: np.zeros(2))
        for name, log in self._logs.items():
            load = self._loads.get(name)
            if load and load.profile in column_names and (power_kw := get_power_kw(log)) is not None:
                totals_kw[str(load.profile)] += (power_kw[0], load.scale_kw)
        return {
            name: min(
                max(float(power_kw / scale_kw), self._columns[name].min_value), self._columns[name].max_value
            )
            for name, (power_kw, scale_kw) in totals_kw.items()
        }
