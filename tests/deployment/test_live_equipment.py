"""A site's agent with simulated Modbus devices."""

import asyncio
import datetime
import json
import signal
import time
from contextlib import ExitStack, asynccontextmanager, closing, contextmanager
from types import SimpleNamespace

import pytest
import uvloop

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.toml_files import read_toml
from gridquorum.equipment.factory import create_drivers
from gridquorum.meter.config import MeterConfig
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.equipment import service as simulator
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.equipment import gateway
from gridquorum.site.live.equipment.drivers import SiteEquipment
from gridquorum.site.live.site import LiveSite
from tests.deployment import founders, processes
from tests.deployment.founders import INTERVAL_S, create_forecast, format_time, run_command
from tests.deployment.processes import Broker, Equipment, Service, requires_mosquitto
from tests.deployment.test_live_health import OffsetService
from tests.deployment.test_live_site import START, START_MS, ManualClock, send, send_forecast
from tests.network.support import wait_until

LINK = 'host = "127.0.0.1"\nport = {port}\nperiod_s = 0.1\ntimeout_s = 30\n'
FILES_TABLE = '[files]\ndirectory = "files"\n'
TABLES = f"""
settling_time_s = 1

[local_meter]
type = "sunspec"
{LINK}
[equipment.battery]
type = "sunspec"
unit_id = 2
{LINK}
[equipment.freezer]
type = "modbus"
unit_id = 3
{LINK}
[equipment.freezer.points]
power_w = {{{{ address = 0, data_type = "float32", table = "input" }}}}
temperature_c = {{{{ address = 2, data_type = "int16", table = "input", scale = 0.1 }}}}

[equipment.freezer.control]
set_point_w = {{{{ address = 0, data_type = "uint16", scale = 100 }}}}
revert_timeout_s = {{{{ address = 1, data_type = "uint16" }}}}

[equipment.lights]
type = "sunspec"
unit_id = 4
{LINK}"""


def write_configs(root, tables=""):
    (port,) = founders.find_free_ports(1)
    (root / "cold-store/site.toml").write_text(founders.SITE_CONFIG + TABLES.format(port=port) + tables)
    edit_simulator(root)
    run_command("site", "init", root / "cold-store/site.toml")
    return port


def edit_simulator(root, lines=""):
    (root / "edit.tmp").write_text(f'sites = ["cold-store/site.toml"]\ncolumns.base = 0.5\n{lines}\n')
    (root / "edit.tmp").rename(root / "equipment.toml")


async def read_power_kw(root, table):
    with closing(driver := SiteEquipment.from_file(root / "cold-store/site.toml").create_drivers()[table]):
        return float((await driver.read_snapshot()).values["power_w"]) / 1000


class SteppedClock(ManualClock):
    def get_monotonic_ms(self):
        return self.time_ms


@asynccontextmanager
async def run_in_background(*coroutines):
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(item) for item in coroutines]
        yield
        for task in tasks:
            task.cancel()


@pytest.fixture
def plant(root, monkeypatch):
    """An agent and the simulator on one clock, which only the test advances."""
    monkeypatch.setattr(simulator, "TICK_S", 0.02)
    monkeypatch.setattr(gateway, "TICK_S", 0.02)
    monkeypatch.setattr("gridquorum.site.live.site.TICK_S", 0.02)
    monkeypatch.setattr("gridquorum.equipment.poller.RETRY_DELAY_S", 0.02)
    # The poller's clock is the real one, so each poll must repeat the set-point.
    monkeypatch.setattr("gridquorum.equipment.poller.WRITES_PER_TIMEOUT", 1000)
    port, clock = write_configs(root), SteppedClock()

    @asynccontextmanager
    async def run_devices():
        async with run_in_background(simulator.run_simulator(root / "equipment.toml", clock)):
            await wait_until(lambda: processes.is_listening(port))
            yield

    @asynccontextmanager
    async def run_agent():
        with closing(
            LiveSite(load_site_setup(root / "cold-store/site.toml"), MemorySolveStore(), clock)
        ) as site:
            async with run_in_background(gateway.EquipmentGateway(site, clock).run(), site.keep_time()):
                yield site

    async def wait_for_power(name, expected_kw):
        async with asyncio.timeout(60):
            while abs(await read_power_kw(root, f"equipment.{name}") - expected_kw) > 0.1:
                await asyncio.sleep(0.02)

    async def advance_until(condition, step_s=20):
        """Return the seconds that it took. Each step leaves time for a poll."""
        start_ms = clock.time_ms
        while not condition():
            assert clock.time_ms - start_ms < 100 * 1000 * step_s
            clock.time_ms += 1000 * step_s
            await asyncio.sleep(0.12)
        return (clock.time_ms - start_ms) / 1000

    return SimpleNamespace(**locals())


def override_battery(site, discharge_kw):
    until = format_time(START_MS / 1000 + 3 * 3600)
    send(site, "override", device="battery", controls_kw={"discharge_kw": discharge_kw}, until=until)


def get_problem(site, code):
    return site.get_status().problems.get(code, "")


def test_site_runs_from_its_devices_alone_and_they_revert_without_it(plant):
    async def check():
        async with plant.run_devices():
            async with plant.run_agent() as site:
                # The lights' own meter gives the first forecast.
                await wait_until(lambda: site.saved_set_points.present_kw.get("lights") == 120)
                override_battery(site, 60)
                await plant.wait_for_power("battery", -60)
                await plant.wait_for_power("freezer", round(site.set_points.present_kw["freezer"], 1))
                assert site.get_status().problems == {}
            plant.clock.time_ms += 59_000
            await asyncio.sleep(0.1)
            await plant.wait_for_power("battery", -60)
            plant.clock.time_ms += 2000
            await plant.wait_for_power("battery", 0)
        # The battery has been idle for longer than the restarted agent's model assumes.
        plant.clock.time_ms += 600_000
        async with plant.run_agent() as site:
            await wait_until(lambda: "[equipment.battery]" in get_problem(site, "device_unreachable"))
            async with plant.run_devices():
                await plant.wait_for_power("battery", -60)
                await wait_until(lambda: not site.get_status().problems)
                controller, time_ms = site.get_controller(), plant.clock.time_ms
                expected_kwh = 200 - 60 / 0.95 * 61 / 3600
                await wait_until(
                    lambda: abs(controller.project_present_state(1, time_ms) - expected_kwh) < 0.1
                )

    uvloop.run(check())


@pytest.mark.parametrize(
    ("key", "code"), [("unreachable", "device_unreachable"), ("ignoring_set_points", "device_not_following")]
)
def test_lasting_fault_is_an_outage_that_survives_a_restart_and_ends_by_itself(root, plant, key, code):
    edit_simulator(root, f'{key} = ["cold-store/battery"]')

    async def check():
        async with plant.run_devices():
            async with plant.run_agent() as site:
                send_forecast(site)
                override_battery(site, 60)
                # If the polls lag behind the clock, the freezer can have the same problem earlier.
                elapsed_s = await plant.advance_until(lambda: site.is_outage_detected("battery"))
                assert elapsed_s >= 300 and "planned as out" in get_problem(site, code)
                assert get_problem(site, code).startswith("[equipment.battery] at 127.0.0.1 port")
                assert site.get_controller().record.has_new_outage
            async with plant.run_agent() as site:
                assert site.set_points.present_kw["battery"] == 0
                edit_simulator(root)
                await plant.advance_until(lambda: site.set_points.present_kw["battery"] == -60)
                await plant.wait_for_power("battery", -60)
                # An outage that a user reports is not the agent's to end.
                time = format_time(plant.clock.time_ms / 1000)
                send(site, "state", device="battery", time=time, in_service=False)
                end_ms = plant.clock.time_ms + 200_000
                await plant.advance_until(lambda: plant.clock.time_ms > end_ms, step_s=70)
                await plant.wait_for_power("battery", 0)

    uvloop.run(check())


def test_solar_inverter_may_sleep_only_while_its_plan_is_dark(root, plant):
    solar = '[[devices]]\ntype = "pv"\nprofile = "base"\npeak_kw = 100\n'
    founders.write_private_file(root / "cold-store/devices.toml", founders.STORE_DEVICES + solar)
    with (root / "cold-store/site.toml").open("a") as file:
        file.write(f'[equipment.pv]\ntype = "sunspec"\nunit_id = 5\n{LINK.format(port=plant.port)}')
    edit_simulator(root, 'unreachable = ["cold-store/pv"]')

    async def check():
        async with plant.run_devices(), plant.run_agent() as site:
            send_forecast(site, 0.0)
            await plant.advance_until(lambda: plant.clock.time_ms > START_MS + 500_000, step_s=100)
            assert "pv" not in get_problem(site, "device_unreachable")
            send_forecast(site, 0.5)
            await plant.advance_until(lambda: site.is_outage_detected("pv"), step_s=100)
            assert plant.clock.time_ms >= START_MS + INTERVAL_MS + 300_000
            edit_simulator(root)
            # The plan curtails nothing, so the forecast of 50 kW is no limit.
            await plant.advance_until(lambda: site.set_points.present_kw["pv"] == 100, step_s=100)
            await plant.wait_for_power("pv", 50)

    uvloop.run(check())


def test_simulator_serves_a_meter_services_map_and_continues_its_registers(root, plant):
    points = 'points.drawn_wh = { address = 0, data_type = "uint64" }\npoints.absent = ["supplied_wh"]\n'
    with (path := root / "M-check/meter.toml").open("a") as file:
        file.write(f'[electricity]\ntype = "modbus"\nunit_id = 9\n{LINK.format(port=plant.port)}{points}')
    edit_simulator(root, 'extra_load_kw.cold-store = 240\nmeters."M-check/meter.toml" = ["cold-store"]')

    async def read_energy_wh():
        (driver,) = create_drivers("test", read_toml(path, MeterConfig).get_devices()).values()
        with closing(driver):
            return (await driver.read_snapshot()).values["drawn_wh"]

    async def check():
        async with plant.run_devices(), asyncio.timeout(60):
            plant.clock.time_ms += 10_000
            while await read_energy_wh() == 1000:
                await asyncio.sleep(0.02)
        async with plant.run_devices():
            # The lights, the freezer's thermostat and the extra load.
            assert await read_energy_wh() == 1000 + round((120 + 300 + 240) * 10 / 3.6)

    uvloop.run(check())


def test_state_takes_a_percentage_and_a_power_that_feeds_the_forecast(plant):
    def report(site, device, **values):
        send(site, "state", device=device, time=format_time(plant.clock.time_ms / 1000), **values)

    async def check():
        async with plant.run_agent() as site:
            with pytest.raises(InputError, match="check the unit"):
                report(site, "lights", power_kw=90_000)
            report(site, "lights", power_kw=90)
            await wait_until(lambda: site.set_points.present_kw.get("lights") == 90)
            report(site, "battery", soc_percent=12.5, power_kw=-3)
            assert site.get_controller().project_present_state(1, plant.clock.time_ms) == 50
            with pytest.raises(InputError, match="`soc_percent` = 125 is not between"):
                report(site, "battery", soc_percent=125)
            plant.clock.time_ms += INTERVAL_MS // 3
            report(site, "lights", power_kw=240)
            plant.clock.time_ms = START_MS + INTERVAL_MS
            planner = site.get_controller().planner
            await wait_until(
                lambda: abs(240 * planner.forecast.get_series("base", START + 8, 1)[0] - 190) < 0.1
            )

    uvloop.run(check())


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("equipment.battery", "equipment.batery", "unknown device 'batery'; did you mean"),
        ("temperature_c", "soc_percent", "a thermal_zone has no `soc_percent`"),
        ("\nrevert_timeout_s", "\n# ", "`equipment.freezer`, `control`: a set-point must end"),
    ],
)
def test_table_that_does_not_fit_its_device_is_refused(root, old, new, expected):
    (path := root / "cold-store/site.toml").write_text(
        founders.SITE_CONFIG + TABLES.format(port=1).replace(old, new)
    )
    assert expected in run_command("site", "init", path, exit_code=2)


@requires_mosquitto
def test_mqtt_has_each_present_set_point_and_its_discovery_message(root):
    broker, agent = Broker(root, founders.find_free_ports(1)[0]), Service("site", root / "cold-store")
    agent.config.write_text(founders.SITE_CONFIG + f'[mqtt]\nport = {broker.port}\ndiscovery_prefix = "ha"\n')
    run_command("site", "init", agent.config)
    sensors = {}

    def list_sensor_names():
        return sorted(json.loads(item)["name"] for item in list(sensors.values()) if item)

    with ExitStack() as stack:
        stack.callback(broker.kill), stack.callback(agent.kill)
        broker.start()
        equipment = stack.enter_context(closing(Equipment(broker.port)))
        equipment._client.message_callback_add(
            "ha/#", lambda *args: sensors.update({args[2].topic: args[2].payload})
        )
        agent.start()
        processes.wait_until(lambda: equipment.get_status("site"))
        equipment._client.subscribe("ha/sensor/+/+/config", qos=1)
        assert equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), 0.5)) is None
        override = {
            "device": "battery",
            "controls_kw": {"discharge_kw": 7},
            "until": format_time(time.time() + 600),
        }
        assert equipment.send_input("override", json.dumps(override)) is None
        processes.wait_until(lambda: equipment.outputs.get("present-kw/battery") == -7 and len(sensors) == 3)
        topics = {json.loads(item)["state_topic"] for item in sensors.values()}
        assert topics == {f"gridquorum/out/present-kw/{name}" for name in ("lights", "battery", "freezer")}
        agent.stop()
        founders.write_private_file(
            root / "cold-store/devices.toml", founders.STORE_DEVICES.replace("battery", "new")
        )
        agent.start()
        processes.wait_until(
            lambda: list_sensor_names() == [f"{name} set-point" for name in ("freezer", "lights", "new")]
        )
        processes.wait_until(lambda: equipment.outputs["present-kw/battery"] is None)


@contextmanager
def run_district(root):
    """Run the simulator, both agents and the validators. Yield once a schedule binds the present."""
    validators = [OffsetService(root / f"validator-{index}", "validator") for index in range(4)]
    grid, store = OffsetService(root / "grid", "site"), OffsetService(root / "cold-store", "site")
    devices = OffsetService(root, "equipment", ["simulate-equipment", root / "equipment.toml"])
    services = devices, grid, store, *validators

    def read_set_points():
        path = root / "cold-store/files/set-points.json"
        return json.loads(path.read_text()) if path.exists() else {"schedule": []}

    def wait_for_excess(expected_kw):
        def is_reached():
            row_kw = read_set_points()["schedule"][0]["electricity_kw"]
            return abs(asyncio.run(read_power_kw(root, "local_meter")) - row_kw - expected_kw) < 6

        processes.wait_until(is_reached)

    def set_clocks(time_s):
        step_ms = round(1000 * time_s) - store.get_time_ms()
        for service in services:
            service.step_clock(step_ms)

    def signal_half(signal_number):
        for validator in validators[:2]:
            validator.process.send_signal(signal_number)

    with ExitStack() as stack:
        for service in services:
            stack.callback(service.kill)
        run_command("site", "init", grid.config)
        for validator in validators:
            run_command("validator", "init", validator.config)
        set_clocks(read_genesis_file(root / "genesis.json").first_interval * INTERVAL_S - 40)
        for service in services:
            service.start()
        row = processes.wait_until(lambda: read_set_points()["schedule"])[0]
        set_clocks(datetime.datetime.fromisoformat(row["start"]).timestamp())
        processes.wait_until(lambda: read_set_points()["devices"]["lights"][0]["source"] == "schedule")
        processes.wait_until(lambda: "no_quorum" not in store.get_status()["problems"])
        yield SimpleNamespace(
            store=store, devices=devices, wait_for_excess=wait_for_excess, signal_half=signal_half
        )


@pytest.mark.district
def test_site_keeps_its_row_while_the_quorum_is_paused(root):
    port = write_configs(root, FILES_TABLE)
    with run_district(root) as district:
        edit_simulator(root, "extra_load_kw.cold-store = 150")
        district.wait_for_excess(150)
        district.signal_half(signal.SIGSTOP)
        district.wait_for_excess(0)
        assert "soc_percent: " in run_command("site", "probe", district.store.config)
        # Neither a restart of the agent nor one of the devices ends that.
        for service in (district.store, district.devices):
            service.kill()
        edit_simulator(root, "extra_load_kw.cold-store = 80")
        for service in (district.store, district.devices):
            service.start()
        processes.wait_until(lambda: processes.is_listening(port))
        district.wait_for_excess(0)
        district.signal_half(signal.SIGCONT)
        district.wait_for_excess(80)
    assert [line for line in district.store.read_log() if line["level"] == "error"] == []
