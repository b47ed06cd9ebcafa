"""Generates the devices of each kind of site. `size_kw` is a site's nominal electric load."""

import datetime

import numpy as np

from gridquorum.simulation.generator.profiles import SHAPE_VARIANT_COUNT
from gridquorum.site import specification as spec

_SHIFT_WINDOW_HOURS = ((22, 6), (18, 8), (6, 18), (9, 16))
LAST_RESORT_SHARE = 0.2


class DeviceGenerator:
    """Draws devices at random. With `is_complete`, a site gets every optional device of its kind."""

    def __init__(self, rng: np.random.Generator) -> None:
        self._rng = rng

    def generate_factory(self, size_kw: float, is_complete: bool) -> list[spec.Device]:
        profile = self._choose_profile("factory")
        devices: list[spec.Device] = [
            spec.FixedLoad("electricity", profile, size_kw * 0.8),
            spec.FixedLoad("heat", self._choose_profile("heat"), size_kw * self._draw(0.2, 0.9)),
        ]
        if self._is_present(0.6, is_complete):
            has_rising_cost = self._is_present(0.2, is_complete)
            devices.append(
                spec.CurtailableLoad(
                    "electricity",
                    profile,
                    size_kw * 0.2,
                    min_fraction=self._draw(0.2, 0.7),
                    cost_per_kwh=self._draw(0.3, 1.2),
                    quadratic_cost=1 / size_kw if has_rising_cost else 0.0,
                )
            )
        if self._is_present(0.35, is_complete):
            devices.append(self._generate_shiftable_load(size_kw * 0.2))
        if self._is_present(0.3, is_complete):
            devices.append(spec.Pv("solar", size_kw * self._draw(0.2, 0.7)))
        if self._is_present(0.15, is_complete):
            devices.append(self._generate_battery(size_kw * self._draw(0.1, 0.3)))
        if size_kw > 600 and self._is_present(0.25, is_complete):
            devices.append(spec.Chp(size_kw * 0.3, self._draw(0.17, 0.2), 1.3, ramp_kw=size_kw * 0.08))
        return devices

    def generate_office_tower(self, size_kw: float, is_complete: bool) -> list[spec.Device]:
        devices: list[spec.Device] = [
            spec.FixedLoad("electricity", self._choose_profile("office"), size_kw),
            spec.FixedLoad("heat", self._choose_profile("heat"), size_kw * 0.12),
            self._generate_heated_zone(size_kw * self._draw(0.025, 0.04), "office_min_c", "office_max_c"),
        ]
        if self._is_present(0.25, is_complete):
            devices.append(spec.HeatPump(size_kw * 0.15, "cop"))
        if self._is_present(0.2, is_complete):
            devices.append(spec.Pv("solar", size_kw * self._draw(0.1, 0.4)))
        if self._is_present(0.15, is_complete):
            devices.append(self._generate_shiftable_load(size_kw * 0.15))  # Vehicle charging.
        return devices

    def generate_cold_store(self, size_kw: float, is_complete: bool) -> list[spec.Device]:
        conductance_kw_per_k = size_kw * self._draw(0.025, 0.035)
        capacitance_kwh_per_k = conductance_kw_per_k * self._draw(55, 90)
        devices: list[spec.Device] = [
            spec.FixedLoad("electricity", self._choose_profile("continuous"), size_kw * 0.4),
            spec.ThermalZone(
                "electricity",
                max_kw=size_kw * 1.1,
                gain=-2.3,
                capacitance_kwh_per_k=capacitance_kwh_per_k,
                conductance_kw_per_k=conductance_kw_per_k,
                ambient_c="ambient_c",
                initial_c=self._draw(-22.5, -20.5),
                min_c=-25.0,
                max_c=-19.0,
                violation_cost=0.4 * capacitance_kwh_per_k,
            ),
        ]
        if self._is_present(0.3, is_complete):
            devices.append(spec.Pv("solar", size_kw * self._draw(0.3, 0.8)))
        return devices

    def generate_hospital(self, size_kw: float) -> list[spec.Device]:
        return [
            spec.FixedLoad("electricity", self._choose_profile("continuous"), size_kw),
            spec.FixedLoad("heat", self._choose_profile("heat"), size_kw * 0.7),
            self._generate_heated_zone(size_kw * 0.015, 20.0, 26.0),
            spec.Chp(size_kw * 0.4, 0.16, 1.2, min_kw=size_kw * 0.08, ramp_kw=size_kw * 0.1),
            self._generate_battery(size_kw * 0.2),
        ]

    def generate_energy_centre(self, peak_electricity_kw: float, peak_heat_kw: float) -> list[spec.Device]:
        chp_kw = min(0.14 * peak_electricity_kw, 0.3 * peak_heat_kw)
        return [
            spec.Chp(
                chp_kw * 0.6,
                "chp_cost",
                heat_to_power_ratio=1.1,
                min_kw=chp_kw * 0.1,
                quadratic_cost=0.012 / chp_kw,
                ramp_kw=chp_kw * 0.12,
            ),
            spec.Chp(chp_kw * 0.4, self._draw(0.17, 0.19), heat_to_power_ratio=1.25, ramp_kw=chp_kw * 0.15),
            spec.Generator("heat", peak_heat_kw * 0.5, "boiler_cost"),
            spec.Generator("heat", peak_heat_kw * 0.55, self._draw(0.08, 0.09)),
            spec.HeatPump(peak_heat_kw * 0.04, "cop"),
            spec.Storage(
                "heat",
                capacity_kwh=peak_heat_kw,
                max_kw=peak_heat_kw * 0.2,
                initial_kwh=peak_heat_kw * 0.5,
                efficiency=0.98,
                loss_per_hour=0.005,
                cost_per_kwh=0.0005,
            ),
            spec.HeatDump(chp_kw * 1.2, cost_per_kwh=0.002),
        ]

    def offer_last_resort(self, devices: list[spec.Device]) -> list[spec.Device]:
        """Make a share of each fixed load curtailable, at more than any plant's cost."""
        cost_per_kwh = self._draw(2.0, 3.0)
        kept: list[spec.Device] = []
        offers: list[spec.Device] = []
        for device in devices:
            if isinstance(device, spec.FixedLoad):
                offered_kw = LAST_RESORT_SHARE * device.scale_kw
                offers.append(
                    spec.CurtailableLoad(device.market, device.profile, offered_kw, 0.0, cost_per_kwh)
                )
                device = spec.FixedLoad(device.market, device.profile, device.scale_kw - offered_kw)
            kept.append(device)
        return kept + offers

    def generate_gas_engine(self, max_kw: float) -> spec.Generator:
        return spec.Generator(
            "electricity", max_kw, self._draw(0.09, 0.22), quadratic_cost=self._draw(0, 0.02) / max_kw
        )

    def generate_standby_plant(self, electricity_kw: float, heat_kw: float) -> list[spec.Device]:
        """Return a diesel generator, an oil boiler and a dry cooler, priced to run only in an emergency."""
        return [
            spec.Generator("electricity", electricity_kw, self._draw(0.42, 0.6)),
            spec.Generator("heat", heat_kw, self._draw(0.12, 0.2)),
            spec.HeatDump(heat_kw * 0.6, cost_per_kwh=self._draw(0.01, 0.03)),
        ]

    def _generate_heated_zone(
        self, conductance_kw_per_k: float, min_c: spec.Series, max_c: spec.Series
    ) -> spec.ThermalZone:
        capacitance_kwh_per_k = conductance_kw_per_k * self._draw(25, 45)
        return spec.ThermalZone(
            "heat",
            max_kw=conductance_kw_per_k * 38,
            gain=1.0,
            capacitance_kwh_per_k=capacitance_kwh_per_k,
            conductance_kw_per_k=conductance_kw_per_k,
            ambient_c="ambient_c",
            initial_c=self._draw(20.2, 21),
            min_c=min_c,
            max_c=max_c,
            violation_cost=0.4 * capacitance_kwh_per_k,
        )

    def _generate_shiftable_load(self, max_kw: float) -> spec.ShiftableLoad:
        start_hour, end_hour = _SHIFT_WINDOW_HOURS[self._rng.integers(len(_SHIFT_WINDOW_HOURS))]
        energy_kwh = max_kw * ((end_hour - start_hour) % 24) * self._draw(0.2, 0.5)
        start, end = datetime.time(start_hour), datetime.time(end_hour)
        return spec.ShiftableLoad("electricity", energy_kwh, max_kw, start, end)

    def _generate_battery(self, max_kw: float) -> spec.Storage:
        return spec.Storage(
            "electricity",
            capacity_kwh=2 * max_kw,
            max_kw=max_kw,
            initial_kwh=max_kw,
            efficiency=0.95,
            cost_per_kwh=self._draw(0.008, 0.025),
        )

    def _choose_profile(self, shape: str) -> str:
        return f"{shape}_{self._rng.integers(SHAPE_VARIANT_COUNT)}"

    def _draw(self, lowest: float, highest: float) -> float:
        return float(self._rng.uniform(lowest, highest))

    def _is_present(self, probability: float, is_complete: bool) -> bool:
        return self._rng.random() < probability or is_complete
