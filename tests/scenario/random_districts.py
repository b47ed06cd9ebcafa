"""Random small districts, unlike the generated ones: any mix of devices, sizes, tariffs and currencies."""

import datetime
import math
import random

from tests.scenario.builders import START, build_load, build_scenario

MARKETS = ("electricity", "heat")
COLUMN_NAMES = ["timestamp", "shift", "wave", "sun", "import_price", "export_price", "ambient", "cop"]
MAX_COP = 3.5
HEAT_TO_POWER_RATIO = 1.3


class RandomDistrict:
    """Always feasible: a boiler, a heat dump and a standby generator cover what the other sites can draw."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.currency = self.random.choice([1, 1, 1, 10, 100, 150])
        self.sites = []

    def build(self, directory, site_count=None):
        """`site_count` includes the four sites that every district has."""
        choose = self.random.choice
        start = self.start = START + datetime.timedelta(minutes=15 * self.random.randrange(365 * 96))
        for index in range(site_count - 4 if site_count else choose([1, 2, 3, 5, 9, 15, 29, 60])):
            size_kw = 20 + self.random.lognormvariate(5, 1.1)
            powers_kw = [size_kw * self.random.uniform(0.2, 1) for _ in range(self.random.randint(1, 4))]
            self._add_site(f"site-{index}", [self._draw_device(power_kw) for power_kw in powers_kw])
        # Without a load the optimum could cost nothing, and a relative gap would be undefined.
        self._add_site("office", [build_load(choose([20, 100]), profile="shift")])
        self._add_supply()
        document = {
            "start": start,
            "timezone": "Europe/London",
            "profiles": ["profiles.csv"],
            "balance_tolerance_kw": choose([10, 10, 5, 1]),
            "sites": self.sites,
        }
        return build_scenario(directory, document, self._draw_profiles(start))

    def _draw_profiles(self, start):
        choose, uniform = self.random.choice, self.random.uniform
        swing, solar_discount = choose([0, 1, 1, 1]), choose([0, 0, 0.3])
        noise, spread = choose([0, 0, 0.03]), choose([0, 0.02, 0.08, 0.15])
        rows = [COLUMN_NAMES]
        for index in range(2 * 96):
            timestamp = start + datetime.timedelta(minutes=15 * index)
            hour = timestamp.hour + timestamp.minute / 60
            sun = max(0, math.sin((hour - 6) / 12 * math.pi)) * uniform(0.6, 1)
            price = 0.2 + swing * (0.15 * (16 <= hour < 19) - 0.08 * (hour < 7))
            price += uniform(-noise, noise) - solar_discount * sun
            values = (
                0.4 + 0.5 * (8 <= hour < 18) + uniform(0, 0.1),
                0.7 + 0.3 * math.sin(hour / 4),
                sun,
                price * self.currency,
                (price - spread) * self.currency,
                5 + 6 * math.sin((hour - 9) / 12 * math.pi),
                MAX_COP - 0.5 + 0.5 * math.sin(hour / 4),
            )
            rows.append([timestamp.isoformat(), *(f"{value:.5f}" for value in values)])
        return rows

    def _draw_device(self, power_kw):
        choose, uniform, currency = self.random.choice, self.random.uniform, self.currency
        market = choose(["electricity", *MARKETS])
        quadratic = {"quadratic_cost": choose([0, 0, uniform(0.01, 0.2) * currency / power_kw])}
        rated = {"market": market, "max_kw": power_kw}
        plant = quadratic | choose([{}, {"ramp_kw": power_kw * choose([0.03, 0.25])}])
        plant |= {"max_kw": power_kw, "cost_per_kwh": currency * choose([0.06, 0.15, 0.2, 0.5])}
        load = build_load(power_kw, market, choose(["shift", "wave", 1.0]))
        first_hour, hour_count = self.random.randrange(24), self.random.randint(4, 14)
        capacity_kwh = power_kw * choose([0.5, 2, 8])
        curtailable = {
            "type": "curtailable_load",
            "min_fraction": choose([0, 0.5, 0.9]),
            "cost_per_kwh": currency * choose([0.15, 0.3, 2, 10]),
        }
        shiftable = {
            "type": "shiftable_load",
            "energy_kwh": power_kw * (hour_count - 1) * uniform(0.2, 0.95),
            "window_start": datetime.time(first_hour),
            "window_end": datetime.time((first_hour + hour_count) % 24),
        }
        storage = {
            "type": "storage",
            "capacity_kwh": capacity_kwh,
            "initial_kwh": capacity_kwh * choose([0, 0.5, 1]),
            "min_kwh": capacity_kwh * choose([0, 0, 0.2]),
            "efficiency": choose([1, 0.95, 0.85]),
            "loss_per_hour": choose([0, 0.005]),
            "cost_per_kwh": currency * choose([0, 0.01]),
        }
        arrival = self.start + datetime.timedelta(hours=first_hour)
        session = {"arrival": arrival, "departure": arrival + datetime.timedelta(hours=hour_count)}
        is_freezer = market == "electricity"
        zone = {
            "type": "thermal_zone",
            "gain": -2.5 if is_freezer else 1,
            "capacitance_kwh_per_k": power_kw * choose([0.5, 3, 10]),
            "conductance_kw_per_k": power_kw * uniform(0.02, 0.05),
            "ambient_c": "ambient",
            "initial_c": -20 if is_freezer else 20,
            "min_c": -23 if is_freezer else 19,
            "max_c": -18 if is_freezer else 23,
            "violation_cost": currency * choose([1, 50, 500]),
        }
        return choose(
            [load] * 3
            + [rated | storage] * 2
            + [
                load | quadratic | curtailable,
                rated | shiftable,
                rated | zone,
                plant | {"type": "generator", "market": market},
                plant | {"type": "chp", "heat_to_power_ratio": HEAT_TO_POWER_RATIO},
                {
                    "type": "ev_charger",
                    "max_kw": power_kw,
                    "sessions": [session | {"energy_kwh": shiftable["energy_kwh"]}],
                },
                {"type": "pv", "profile": "sun", "peak_kw": power_kw},
                {"type": "heat_pump", "max_kw": power_kw, "cop": "cop"},
            ]
        )

    def _add_supply(self):
        choose = self.random.choice
        electricity_kw, heat_kw = (
            10 + sum(site[market]["max_draw_kw"] for site in self.sites if market in site)
            for market in MARKETS
        )
        boiler = self._build_generator("heat", heat_kw, 0.07)
        self._add_site("boiler", [boiler, {"type": "heat_dump", "max_kw": heat_kw}])
        self._add_site("standby", [self._build_generator("electricity", electricity_kw, choose([0.6, 3]))])
        grid = {
            "type": "grid",
            "max_import_kw": electricity_kw * choose([0.2, 0.5, 1, 10]),
            "max_export_kw": electricity_kw * choose([0.35, 1]),
            "import_price": "import_price",
            "export_price": "export_price",
        }
        if self.random.random() < 0.2:
            grid["peak_charge_per_kw"] = self.currency * choose([1, 10])
            grid["base_peak_kw"] = electricity_kw * self.random.uniform(0.1, 0.4)
        limits = {
            "max_draw_kw": math.ceil(grid["max_export_kw"]),
            "max_supply_kw": math.ceil(grid["max_import_kw"]),
        }
        self.sites.append({"id": "grid", "electricity": limits, "devices": [grid]})

    def _build_generator(self, market, max_kw, cost_per_kwh):
        return {
            "type": "generator",
            "market": market,
            "max_kw": max_kw,
            "cost_per_kwh": cost_per_kwh * self.currency,
        }

    def _add_site(self, site_id, devices):
        site = {"id": site_id, "feeder": "feeder-1", "devices": devices}
        for market in MARKETS:
            if limit_kw := math.ceil(sum(_get_rating_kw(device, market) for device in devices)):
                site[market] = {"max_draw_kw": limit_kw, "max_supply_kw": limit_kw}
        self.sites.append(site)


class RigidDistrict(RandomDistrict):
    """Few devices respond to a price, so a small shortage must raise it a long way."""

    def build(self, directory, site_count):
        return super().build(directory, site_count + 1)

    def _draw_device(self, power_kw):
        if self.random.random() < 0.05:
            return super()._draw_device(power_kw)
        return build_load(power_kw, self.random.choice(MARKETS), self.random.choice(["shift", "wave", 1.0]))

    def _add_supply(self):
        """The grid connection replaces the standby generator."""
        super()._add_supply()
        supply_kw, grid = self.sites.pop(-2)["electricity"]["max_supply_kw"], self.sites[-1]
        grid["devices"][0]["max_import_kw"] = grid["electricity"]["max_supply_kw"] = supply_kw


def _get_rating_kw(device, market):
    power_kw = device.get("max_kw") or device.get("scale_kw") or device.get("power_kw") or device["peak_kw"]
    if market == device.get("market", "heat" if device["type"] == "heat_dump" else "electricity"):
        return power_kw
    return power_kw * {"chp": HEAT_TO_POWER_RATIO, "heat_pump": MAX_COP}.get(device["type"], 0)
