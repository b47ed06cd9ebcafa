"""`python -m tests.deployment.halt_study [BATTERY_COUNT]` times a site's return to its row during a halt.

The site has that many further small batteries, and the default poll period and settling time.
"""

import os
import re
import signal
import sys
import tempfile
import time
from pathlib import Path

from tests.deployment import founders
from tests.deployment.processes import wait_until
from tests.deployment.test_live_equipment import FILES_TABLE, edit_simulator, run_district, write_configs

REPEAT_COUNT = 3
IDLE_S = 20
BATTERY = 'type = "storage"\nmarket = "electricity"\ncapacity_kwh = 10\nmax_kw = 2\ninitial_kwh = 5\n'


def read_cpu_s(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf(
        "SC_CLK_TCK"
    )


def run_study(root, battery_count):
    founders.create_cards(root)
    founders.create_genesis(root)
    names, path = [f"battery-{index}" for index in range(battery_count)], root / "cold-store/site.toml"
    devices = "".join(f'[[devices]]\nname = "{name}"\n{BATTERY}' for name in names)
    founders.write_private_file(root / "cold-store/devices.toml", founders.STORE_DEVICES + devices)
    port = write_configs(root, FILES_TABLE)
    link = f'type = "sunspec"\nhost = "127.0.0.1"\nport = {port}\n'
    tables = "".join(f"[equipment.{name}]\n{link}unit_id = {index}\n" for index, name in enumerate(names, 10))
    path.write_text(re.sub(r"(?m)^(period|timeout|settling_time)_s.*\n", "", path.read_text()) + tables)

    with run_district(root) as district:

        def time_step(extra_kw, step_kw):
            edit_simulator(root, f"extra_load_kw.cold-store = {extra_kw}")
            start_s = time.monotonic()
            district.wait_for_excess(step_kw)
            district.wait_for_excess(0)
            return time.monotonic() - start_s

        start_s = read_cpu_s(district.store.process)
        time.sleep(IDLE_S)
        print(f"idle agent: {(read_cpu_s(district.store.process) - start_s) / IDLE_S:.1%} of a core")
        for _ in range(REPEAT_COUNT):
            district.signal_half(signal.SIGSTOP)
            first_s = time_step(80, 80)
            time.sleep(6)
            print(f"step with the halt: {first_s:.1f} s; later step: {time_step(150, 70):.1f} s", flush=True)
            district.signal_half(signal.SIGCONT)
            edit_simulator(root)
            wait_until(lambda: not {"no_quorum", "halted"} & district.store.get_status()["problems"].keys())
            time.sleep(6)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        run_study(Path(directory), int(sys.argv[1]) if sys.argv[1:] else 0)
