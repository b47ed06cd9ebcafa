"""A district of four validators and two sites, founded and run through the commands, in real time."""

import asyncio
import json
import time
from contextlib import ExitStack, closing

import pytest

from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.payloads import Reading
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, create_forecast, format_time, run_command
from tests.deployment.processes import TIMEOUT_S, Broker, Equipment, Service, requires_mosquitto, wait_until
from tests.deployment.replicas import create_reader, read_blocks

PARAMETERS = "solve_timeout_ms = 20000\n"


async def read_ledger(root, schedule_height, min_height):
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        blocks = await read_blocks(reader, max(schedule_height, min_height))
        return (await reader.read_schedule(schedule_height)).value, blocks


def wait_until_healthy(validator):
    run_command("validator", "status", validator.config, "--wait", TIMEOUT_S)


def send_forecast(equipment, value):
    return equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), value))


def wait_for_lights(equipment, expected_kw):
    """Wait for a schedule that plans the lights at `expected_kw`, and return their last set-point."""

    def find_set_point():
        last = equipment.outputs.get("set-points/lights", [{}])[-1]
        return last.get("source") == "schedule" and last["controls_kw"] == {"power_kw": expected_kw} and last

    return wait_until(find_set_point)


@pytest.mark.district
@requires_mosquitto
def test_founding_mqtt_and_rolling_restart(tmp_path):
    founders.create_cards(tmp_path, parameters=PARAMETERS)
    founders.create_genesis(tmp_path)
    broker = Broker(tmp_path, founders.find_free_ports(1)[0])
    validators = [Service("validator", tmp_path / f"validator-{index}") for index in range(4)]
    grid, store = Service("site", tmp_path / "grid"), Service("site", tmp_path / "cold-store")
    store.config.write_text(founders.SITE_CONFIG + f"[mqtt]\nport = {broker.port}\n")
    with ExitStack() as stack:
        for service in (broker, grid, store, *validators):
            stack.callback(service.kill)
        broker.start()
        equipment = stack.enter_context(closing(Equipment(broker.port)))
        run_command("site", "init", grid.config)
        run_command("site", "init", store.config)
        store.start()

        # With no validator up, the site is under local control, and its readings survive a crash.
        wait_until(lambda: equipment.get_status("site"))
        assert send_forecast(equipment, 0.5) is None
        for drawn_wh in (1000, 1001, 1002):
            assert (
                equipment.send_input("reading", founders.sign_reading(tmp_path, "M-cold-store", drawn_wh))
                is None
            )
        wait_until(lambda: equipment.get_status("queued_reading_count") == 3)
        assert equipment.outputs["set-points/lights"][0]["source"] == "local"
        store.kill()

        # The first solve passes without the cold store, which then asks to be heard.
        grid.start()
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        for validator in validators:
            wait_until_healthy(validator)
        wait_until(lambda: any(line.get("solve") for line in validators[0].read_log()))
        store.start()
        wait_until(lambda: (equipment.get_status("solve") or 0) > 1)
        wait_until(lambda: equipment.get_status("queued_reading_count") == 0)
        assert "Saved at height" in founders.sign_reading(tmp_path, "M-check", 77, "--submit")
        first_height = wait_for_lights(equipment, 120)["height"]

        assert "57,600 kW" in send_forecast(equipment, 240)
        for index, validator in enumerate(validators):
            value = 0.6 + 0.2 * index
            assert send_forecast(equipment, value) is None
            assert validator.stop() == 0
            wait_for_lights(equipment, round(240 * value))
            validator.start()
            wait_until_healthy(validator)

        # The agent reconnects to a broker that has lost everything.
        broker.kill()
        equipment.outputs.clear()
        broker.start()
        wait_for_lights(equipment, 288)
        measurement = {"device": "freezer", "time": format_time(time.time()), "temperature_c": -17}
        assert equipment.send_input("state", json.dumps(measurement)) is None
        wait_until(lambda: equipment.outputs.get("set-points/freezer", [{}])[0].get("source") == "hard_limit")

        set_point = wait_for_lights(equipment, 288)
        net_kw = wait_until(lambda: equipment.outputs.get("schedule"))[-1]
        schedule, blocks = asyncio.run(read_ledger(tmp_path, net_kw["height"], set_point["height"]))
        assert [service.stop() for service in (grid, store, *validators)] == [0] * 6

    store_row, grid_row = (decode_vector32(row.power_w) for row in schedule.rows)
    assert blocks[set_point["height"] - 1].header.outcome.solve_end.failure is None
    assert net_kw["electricity_kw"] == store_row[0, -1] / 1000
    assert net_kw["expires"] == format_time((schedule.summary.first_interval + 96) * INTERVAL_S)
    assert abs(store_row + grid_row - decode_vector32(schedule.summary.shift_w)).max() <= 10_000
    ends = [end for block in blocks[first_height:] if (end := block.header.outcome.solve_end)]
    assert len(ends) >= 4
    assert [end.failure for end in ends] == [None] * len(ends)
    readings = [
        entry.payload for block in blocks for entry in block.entries if isinstance(entry.payload, Reading)
    ]
    assert list(dict.fromkeys(reading.registers_wh[0] for reading in readings)) == [1000, 1001, 1002, 77]
    for service in (grid, store, *validators):
        assert [line for line in service.read_log() if line["level"] == "error"] == []
