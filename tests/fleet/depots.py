"""Random fleets, and a depot whose chargers follow the controller second by second."""

import datetime
from collections import defaultdict

import msgspec
import numpy as np

from gridquorum.config.times import convert_to_timestamp
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment, SiteRecord
from tests.site.builders import WIDE_LIMITS, answer_prices, create_planner
from tests.site.random_sites import START_INTERVAL

START_MS = START_INTERVAL * INTERVAL_MS
# Each interval is cheaper than the one before, so that vehicles charge as late as they can.
FALLING_PRICES = np.linspace(0.3, 0.1, 96)


def get_time(minute):
    return convert_to_timestamp(START_MS + round(minute * 60_000))


def create_vehicle(charger, arrival_minute, departure_minute, energy_kwh, **values):
    return spec.Vehicle(get_time(arrival_minute), get_time(departure_minute), energy_kwh, charger, **values)


def create_expected(arrival_minute, departure_minute, energy_kwh, **values):
    times = (get_time(minute).time() for minute in (arrival_minute, departure_minute))
    return spec.ExpectedArrival(*times, energy_kwh, **values)


def draw_vehicles(generator, count, kind):
    """A `night` depot's vehicles stay until the morning, and a `mixed` one's come and go all day."""
    vehicles = []
    for index in range(count):
        if kind == "night":
            arrival, departure = generator.uniform(0, 300), generator.uniform(720, 900)
        else:
            arrival = generator.uniform(0, 1000)
            departure = arrival + generator.uniform(20, 430)
        max_kw = float(generator.choice([11, 22, 50]))
        energy_kwh = generator.uniform(0.1, 0.7) * max_kw * (departure - arrival) / 60
        vehicles.append(create_vehicle(f"bay-{index}", arrival, departure, energy_kwh, max_kw=max_kw))
    return tuple(vehicles)


class Depot:
    """`delivered_kwh` is by charger. `powers_kw` has the chargers' powers after each change."""

    def __init__(self, *devices, limits=WIDE_LIMITS):
        self._devices, self._limits, self.time_ms = devices, limits, START_MS
        self.delivered_kwh, self.powers_kw, self.record = defaultdict(float), [], SiteRecord()
        self._start_controller()

    def publish(self, interval, prices=FALLING_PRICES, before_adoption=lambda: None):
        plan = answer_prices(self.controller.planner.create_problem(interval), prices)
        self.controller.freeze_inputs()
        before_adoption()
        height = self.record.height + 1
        commitment = Commitment(height, height, interval, interval, encode_vector32(plan.power_w))
        self.controller.adopt_commitment(commitment, plan)
        return plan

    def restart(self):
        self.record = msgspec.json.decode(
            msgspec.json.encode(self.controller.update_record()), type=SiteRecord
        )
        self._start_controller()

    def report(self, *vehicles, age_minutes=0):
        time = convert_to_timestamp(self.time_ms) - datetime.timedelta(minutes=age_minutes)
        self.controller.apply_measurement(
            "test", Measurement("ev_fleet", time, vehicles=vehicles), self.time_ms
        )

    def compute_set_points(self):
        return self.controller.compute_set_points(self.time_ms)

    def compute_powers_kw(self):
        return self.compute_set_points().chargers["ev_fleet"]

    def run_until(self, minute):
        end_ms = START_MS + round(minute * 60_000)
        while self.time_ms < end_ms:
            self.powers_kw.append(powers_kw := self.compute_powers_kw())
            next_ms = min(self.controller.get_next_change_ms(self.time_ms), end_ms)
            for charger, power_kw in powers_kw.items():
                self.delivered_kwh[charger] += power_kw * (next_ms - self.time_ms) / HOUR_MS
            self.time_ms = next_ms
            self.controller.set_time(next_ms)

    def _start_controller(self):
        names, planner = (
            [item.type_name for item in self._devices],
            create_planner(*self._devices, limits=self._limits),
        )
        interval, elapsed_ms = divmod(self.time_ms, INTERVAL_MS)
        self.controller = Controller(planner, names, self.record, interval, elapsed_ms=elapsed_ms)
