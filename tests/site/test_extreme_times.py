"""Programs write "never" as the first or the last possible time."""

import itertools
from contextlib import suppress

import msgspec
import pytest

from gridquorum.config.times import format_time
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import Measurement
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import Site

NOW = format_time(START * INTERVAL_MS)
TIMES = [
    "0001-01-01T00:00:00+14:00",
    "0001-01-01T00:00:01Z",
    NOW,
    "9999-12-31T23:59:00Z",
    "9999-12-31T23:59:59.999999Z",
]


@pytest.mark.parametrize(("arrival", "departure"), list(itertools.combinations(TIMES, 2)))
def test_input_is_refused_or_planned_also_after_a_restart(arrival, departure):
    site = Site(spec.EvFleet(100, 50), spec.EvCharger(50))
    session = {"arrival": arrival, "departure": departure, "energy_kwh": 40}
    accepted_count = 0
    for fields in (
        {"device": "ev_fleet", "vehicles": [session | {"charger": "bay-1"}]},
        {"device": "ev_charger", "sessions": [session]},
        {"device": "ev_charger", "in_service": False, "expected_return": departure},
    ):
        with suppress(InputError):
            measurement = msgspec.convert(fields | {"time": NOW}, Measurement)
            site.controller.apply_measurement("test", measurement, site.time_ms)
            accepted_count += 1
        site.publish(START + 1)
        site.controller.fleets.describe_shortfalls()
        set_points = site.compute_set_points()
        site.restart()
        assert site.compute_set_points() == set_points
    assert accepted_count
