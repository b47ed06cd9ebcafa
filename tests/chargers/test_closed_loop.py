"""A depot's limits in a closed loop with random vehicles, quirks, delays and restarts, without sockets."""

import asyncio
import random
from copy import copy
from dataclasses import dataclass, field

import pytest

from gridquorum.chargers.config import ChargerConfig, OcppConfig, TagConfig
from gridquorum.chargers.connector import Limit
from gridquorum.chargers.depot import Depot, FleetLimits
from gridquorum.chargers.power_meter import PowerMeter
from gridquorum.chargers.samples import Sample
from gridquorum.chargers.transactions import DefaultProfile, TransactionStore
from gridquorum.config.times import format_time

FLEET_KW, CHARGER_KW, MINIMUM_KW, STEP_MS = 180.0, 100.0, 5.0, 10_000
OVERRIDE_END_MS = 1_900_000_000_000
NAMES = tuple("abcde")
QUIRKS = ("none", "zero_power", "register_only", "lifetime_register", "low_sample")


@dataclass
class Plant:
    """A charger with its vehicle."""

    quirk: str
    vehicle_kw: float
    limit: Limit = Limit(0.0, 0)  # noqa: RUF009
    default: DefaultProfile = field(default_factory=DefaultProfile)
    register_wh: float = 0.0
    status: str = ""


class Loop:
    def __init__(self, path, seed):
        self.random, self.path, self.time_ms = random.Random(seed), path, 1_800_000_000_000
        self.plants = {name: Plant(self.random.choice(QUIRKS), self.draw_vehicle_kw()) for name in NAMES}
        self.start_agent()

    def draw_vehicle_kw(self):
        return self.random.choice([0.0, 0.0, 11.0, 33.0, CHARGER_KW])

    def start_agent(self):
        tag = TagConfig(energy_kwh=1000, stay_hours=10)
        config = OcppConfig(chargers=(ChargerConfig(ids=NAMES),), default_tag=tag)
        limits = FleetLimits(FLEET_KW, CHARGER_KW, MINIMUM_KW)
        self.depot = Depot(config, limits, TransactionStore(self.path), lambda: self.time_ms)
        for charger in self.depot.chargers.values():
            charger.disconnected_ms = None

    def get_default_kw(self, name, time_ms):
        profile = self.plants[name].default
        is_lowered = time_ms < profile.temporary_expiry_ms
        return profile.temporary_kw if is_lowered else self.depot.chargers[name].fallback_kw

    def get_limit_kw(self, name, time_ms):
        limit = self.plants[name].limit
        return limit.power_kw if time_ms < limit.expiry_ms else self.get_default_kw(name, time_ms)

    def compute_worst_sum_kw(self):
        """The agent may stop at this point, and the profiles then expire."""
        return max(self.sum_limits_kw(max(i.limit.expiry_ms, self.time_ms)) for i in self.plants.values())

    def sum_limits_kw(self, time_ms):
        return sum(self.get_limit_kw(name, time_ms) for name in NAMES)

    def get_power_kw(self, name):
        return min(self.get_limit_kw(name, self.time_ms), self.plants[name].vehicle_kw)

    def divide_power(self, max_kw):
        """Like the fleet's division when every vehicle is urgent."""
        targets_kw, available_kw = {}, max_kw - MINIMUM_KW
        for name, connector in self.depot.connectors.items():
            transaction = connector.session.transaction
            share_kw = min(transaction.vehicle_kw or CHARGER_KW, available_kw) * (
                not transaction.is_declining
            )
            targets_kw[name], available_kw = share_kw, available_kw - share_kw
        return targets_kw

    async def run_step(self, max_kw, has_outliers, is_settled):
        self.time_ms += STEP_MS
        for name, plant in self.plants.items():
            connector, power_kw = self.depot.connectors[name], self.get_power_kw(name)
            plant.register_wh += power_kw * STEP_MS / 3600
            paused = "SuspendedEV" if self.get_limit_kw(name, self.time_ms) else "SuspendedEVSE"
            if (status := "Charging" if power_kw else paused) != plant.status:
                plant.status = status
                await self.depot.record_status(connector, status, None)
            stated_kw = {"zero_power": 0.0, "register_only": None}.get(plant.quirk, power_kw)
            sample = Sample(self.time_ms, round(plant.register_wh), stated_kw)
            if has_outliers and plant.quirk == "lifetime_register":
                sample = Sample(self.time_ms, 2_640_000 + round(plant.register_wh), None)
            elif has_outliers and plant.quirk == "low_sample":
                sample = sample._replace(power_kw=min(power_kw, 8.0))
            await self.depot.record_samples(connector, None, [sample])
        self.depot.limit_fallbacks(Limit(max_kw, OVERRIDE_END_MS))
        for _ in range(3):
            self.depot.grant_limits(self.divide_power(max_kw), max_kw)
            for name in self.random.sample(NAMES, 4):
                for apply_profile in self.random.sample([self.apply_limit, self.apply_default], 2):
                    old_kw = self.sum_limits_kw(self.time_ms)
                    if apply_profile(name):
                        worst_kw = self.compute_worst_sum_kw()
                        assert self.sum_limits_kw(self.time_ms) <= max(max_kw, old_kw) + 0.01
                        assert worst_kw <= (max_kw if is_settled else FLEET_KW) + 0.01

    def apply_limit(self, name):
        connector = self.depot.connectors[name]
        if is_due := (limit := connector.session.granted) != connector.session.accepted:
            self.plants[name].limit = limit
            connector.record_acceptance(connector.session, limit, self.time_ms)
        return is_due

    def apply_default(self, name):
        charger, old = self.depot.chargers[name], self.plants[name].default
        profile = charger.default_profile
        profile.temporary_kw, profile.temporary_expiry_ms = charger.temporary_fallback or (0.0, 0)
        self.plants[name].default = copy(profile)
        return profile != old


@pytest.mark.parametrize("seed", range(20))
def test_limits_keep_the_maximum_and_follow_what_the_vehicles_take(tmp_path, seed):
    async def run():
        loop = Loop(tmp_path / "transactions.json", seed)
        for connector in loop.depot.connectors.values():
            await loop.depot.start_transaction(connector, "truck", 0, format_time(loop.time_ms))
        for _ in range(3):
            max_kw, powers_kw = loop.random.choice([FLEET_KW, 120.0, 60.0]), []
            loop.plants[loop.random.choice(NAMES)].vehicle_kw = loop.draw_vehicle_kw()
            # Each vehicle has been tested by the last quarter of an hour.
            for step in range(90 * (len(NAMES) + 1)):
                await loop.run_step(max_kw, has_outliers=step % 20 == 7, is_settled=step >= 5)
                assert step < 5 or loop.sum_limits_kw(loop.time_ms) <= max_kw + 0.01
                assert loop.depot.list_problems() == []
                powers_kw.append(sum(map(loop.get_power_kw, NAMES)))
                if step == 100:
                    await loop.depot.save_sessions()
                    loop.start_agent()
            expected_kw = min(sum(item.vehicle_kw for item in loop.plants.values()), max_kw - MINIMUM_KW)
            assert sum(powers_kw[-90:]) / 90 >= 0.93 * expected_kw

    asyncio.run(run())


@pytest.mark.parametrize("resolution_wh", [1, 100, 1000])
def test_register_gives_the_power_at_any_resolution_and_across_a_reset(resolution_wh):
    meter, powers_kw = PowerMeter(), []
    for minute in range(240):
        energy_wh = 37 + 22_000 * minute / 60 + 500_000 * (minute < 100)
        sample = Sample(60_000 * minute, energy_wh // resolution_wh * resolution_wh, None)
        if power := meter.add_sample(sample, 22.0, 22.0):
            powers_kw.append(power.power_kw)
    assert len(powers_kw) >= 5
    assert powers_kw == pytest.approx([22.0] * len(powers_kw), rel=0.09)
    assert meter.register.energy_wh == pytest.approx(500_000 + 22_000 * 238 / 60, abs=2000)
