"""What equipment sends to an agent or a meter, by file, HTTP or MQTT, is accepted or gets an InputError.

Any other exception ends the service, and an accepted input is read again at each start.
"""

import asyncio
import json
import logging
import math
import shutil
from contextlib import closing, suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridquorum.config.cards import read_meter_card
from gridquorum.local_io.messages import decode_message
from gridquorum.meter.gateway import accept_registers
from gridquorum.meter.service import MeterService
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.control.messages import Measurement
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.site import LiveSite
from tests.deployment import founders
from tests.deployment.test_live_site import START, START_MS, ManualClock
from tests.deployment.test_meter_service import load_credentials
from tests.fuzz.strategies import create_settings, mutate_bytes

MORE_DEVICES = """
[[devices]]
name = "charger"
type = "ev_charger"
max_kw = 22

[[devices]]
name = "diesel"
type = "generator"
market = "electricity"
max_kw = 100
cost_per_kwh = 0.4
ramp_kw = 20
"""
FORECAST = founders.create_forecast(START, 0.5)
NUMBERS = st.sampled_from([0, 1, -21, 11, 150, 400, 1e-320, 1e9, -1e9, 1e12, 1e308, 1 << 53, 1 << 70])
RECENT_TIMES = st.integers(-5000, 20).map(lambda offset_s: founders.format_time(START_MS / 1000 + offset_s))
TIMES = st.one_of(
    st.integers(-200_000, 200_000).map(lambda offset_s: founders.format_time(START_MS / 1000 + offset_s)),
    st.sampled_from(["0001-01-01T00:00:00+23:59", "9999-12-31T23:59:59-23:59", "1970-01-01T00:00:00Z"]),
)
SESSIONS = st.lists(
    st.fixed_dictionaries({"arrival": TIMES, "departure": TIMES, "energy_kwh": NUMBERS}), max_size=2
)
MEASUREMENT_TIMES = RECENT_TIMES | TIMES
DEVICES = st.sampled_from(["lights", "battery", "freezer", "charger", "diesel"])
MEASUREMENTS = st.one_of(
    st.fixed_dictionaries({"device": device, "time": MEASUREMENT_TIMES}, optional=values)
    for device, values in (
        (st.just("battery"), {"stored_kwh": NUMBERS}),
        (st.just("freezer"), {"temperature_c": NUMBERS}),
        (st.just("charger"), {"sessions": SESSIONS, "delivered_kwh": NUMBERS}),
        (DEVICES, {"in_service": st.booleans(), "expected_return": TIMES, "peak_kw": NUMBERS}),
    )
)
CONTROLS = st.dictionaries(st.sampled_from(["power_kw", "charge_kw", "discharge_kw", "output_kw"]), NUMBERS)
OVERRIDES = st.fixed_dictionaries(
    {"device": DEVICES, "controls_kw": CONTROLS | st.none()}, optional={"until": TIMES}
)
REGISTERS = st.fixed_dictionaries(
    {f"{market}_{side}_wh": NUMBERS for market in ("electricity", "heat") for side in ("drawn", "supplied")},
    optional={"time": MEASUREMENT_TIMES},
)


def encode_documents(documents):
    valid = documents.map(lambda document: json.dumps(document).encode())
    return st.one_of(valid, valid.map(bytes), valid.flatmap(mutate_bytes))


@st.composite
def replace_cell(draw):
    rows = [row.split(",") for row in FORECAST.decode().splitlines()]
    cell = draw(
        TIMES | NUMBERS.map(str) | st.sampled_from(["nan", "-inf", "", '"', "\0"]) | st.text(max_size=4)
    )
    draw(st.sampled_from([rows[0], rows[1], rows[50], rows[-1]]))[draw(st.integers(0, 1))] = cell
    return "\n".join(map(",".join, rows)).encode()


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("district")
    founders.create_cards(root)
    founders.create_genesis(root)
    with (root / "cold-store/devices.toml").open("a") as file:
        file.write(MORE_DEVICES)
    founders.run_command("site", "init", root / "cold-store/site.toml")
    shutil.copytree(load_site_setup(root / "cold-store/site.toml").state_directory, root / "initial-state")
    logging.disable(logging.WARNING)
    yield root
    logging.disable(logging.NOTSET)


@pytest.fixture(scope="module")
def reading(root):
    return founders.sign_reading(root, "M-cold-store", 5).encode()


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"sessions": [{"energy_kwh": -1}]}, "session 1, `energy_kwh`: expected `float` >= 0"),
        ({"x` - at `$.device[3].y": 1}, "unknown field"),
    ],
)
def test_message_of_a_refused_state_names_its_cause(fields, expected):
    with pytest.raises(InputError, match=expected):
        decode_message("test", json.dumps(fields).encode(), Measurement)


@create_settings(25)
@given(data=st.data())
def test_agent_survives_any_input_and_restarts(root, reading, data):
    inputs = st.one_of(
        st.tuples(st.just(InputKind.STATE), encode_documents(MEASUREMENTS)),
        st.tuples(st.just(InputKind.OVERRIDE), encode_documents(OVERRIDES)),
        st.tuples(st.just(InputKind.FORECAST), replace_cell() | mutate_bytes(FORECAST)),
        st.tuples(st.just(InputKind.READING), mutate_bytes(reading)),
    )
    setup, clock = load_site_setup(root / "cold-store/site.toml"), ManualClock()
    shutil.rmtree(setup.state_directory)
    shutil.copytree(root / "initial-state", setup.state_directory)

    async def run_agent(messages):
        with closing(LiveSite(setup, MemorySolveStore(), clock)) as site:
            for kind, message in messages:
                with suppress(InputError):
                    site.accept_input(kind, "test", message)
                site.get_status()
            return site.set_points.devices

    asyncio.run(
        run_agent([(InputKind.FORECAST, FORECAST), *data.draw(st.lists(inputs, min_size=3, max_size=8))])
    )
    clock.time_ms += INTERVAL_MS
    set_points = asyncio.run(run_agent([]))
    assert list(set_points) == setup.device_names
    values_kw = [
        value for items in set_points.values() for item in items for value in item.controls_kw.values()
    ]
    assert all(math.isfinite(value) and abs(value) <= 900 for value in values_kw)


@create_settings(40)
@given(messages=st.lists(encode_documents(REGISTERS), max_size=6))
def test_meter_survives_any_input_and_signs_afterwards(root, tmp_path_factory, messages):
    clock, base_path = ManualClock(), tmp_path_factory.mktemp("meter") / "meter.key"
    credentials = load_credentials(root / "M-cold-store/meter.toml")
    card = read_meter_card(root / "M-cold-store/M-cold-store.meter.card")
    service = MeterService(credentials, base_path, clock, card)
    for message in messages:
        with suppress(InputError):
            accept_registers(service.add_sample, "test", message, rating_w=(1, 1))
    queued_count = service.get_status().queued_reading_count
    clock.time_ms += INTERVAL_MS
    service = MeterService(credentials, base_path, clock, card)
    service.add_sample(None, [5, 0, 0, 0])
    assert service.get_status().queued_reading_count > queued_count
