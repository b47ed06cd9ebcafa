"""A district of real processes, each of which can run any installed release.

It starts some intervals in the past, and its meters are that far behind, so a bill needs no waiting.
"""

import json
import os
import subprocess
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from gridquorum.client.meter import ReadingChain
from gridquorum.client.readings import format_reading
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, FinalizedBlock
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.inspection import LedgerReader
from tests.deployment import founders
from tests.deployment.processes import wait_until
from tests.fixtures.district import load_credentials
from tests.upgrades.installations import append_block

SCRIPT_PATH = Path(__file__).with_name("party_script.py")
PAST_INTERVAL_COUNT = 6
SITE_KW = 60
SITE_DEVICES = """
id = "{name}"
electricity = {{ max_draw_kw = 400, max_supply_kw = 200 }}

[[devices]]
type = "fixed_load"
market = "electricity"
profile = 1
scale_kw = {load_kw}

[[devices]]
name = "battery"
type = "storage"
market = "electricity"
capacity_kwh = 200
max_kw = 50
initial_kwh = 100
efficiency = 0.95
"""


class Process:
    def __init__(self, log_path):
        self.log_path, self._process = log_path, None

    @property
    def is_running(self):
        return self._process is not None and self._process.poll() is None

    def start(self, installation, *arguments):
        with self.log_path.open("a") as log:
            self._process = subprocess.Popen(
                [installation / "bin/python", "-I", *arguments], stdout=log, stderr=log
            )

    def terminate(self):
        self._process.terminate()

    def send_signal(self, number):
        self._process.send_signal(number)

    def wait(self):
        return self._process.wait(60)

    def kill(self):
        if self._process is not None:
            self._process.kill()
            self._process.wait()


class LiveDistrict(ExitStack):
    def __init__(self, root, site_count, validator_count, agent_process_count):
        super().__init__()
        self.root = root
        self.site_names = ["grid", *(f"site-{index}" for index in range(1, site_count))]
        self.validators = [Process(root / f"validator-{index}.log") for index in range(validator_count)]
        self.agents = [Process(root / f"agents-{index}.log") for index in range(agent_process_count)]
        self.reading_digests, self._is_battery_in_service = set(), True
        self._meter_lock, self._are_meters_stopped = threading.Lock(), threading.Event()
        for process in (*self.validators, *self.agents):
            self.callback(process.kill)

    def get_config(self, validator):
        return self.root / f"validator-{validator}/validator.toml"

    def run(self, installation, *arguments, exit_code=0):
        """Run a command, and return its output."""
        command = [installation / "bin/python", "-I", "-m", "gridquorum", *map(str, arguments)]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert exit_code in (None, result.returncode), result.stdout
        return result.stdout

    def run_all(self, installation, commands):
        text = json.dumps([list(map(str, arguments)) for arguments in commands])
        command = [installation / "bin/python", "-I", SCRIPT_PATH, "commands"]
        result = subprocess.run(command, input=text, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr

    def found(self, installation, parameters, has_feeder=False):
        """With `has_feeder`, all members are on one feeder, whose check meter is in the directory "check"."""
        root, commands = self.root, [("card", "auditor", self.root / "auditor", "--name", "auditor")]
        for index, port in enumerate(founders.find_free_ports(len(self.validators))):
            (directory := self.get_config(index).parent).mkdir()
            self.get_config(index).write_text(founders.VALIDATOR_CONFIG)
            commands.append(
                (
                    "card",
                    "validator",
                    directory,
                    "--name",
                    directory.name,
                    "--host",
                    "127.0.0.1",
                    "--port",
                    port,
                )
            )
        grid_kw = 400 * len(self.site_names)
        if has_feeder:
            meter_card = root / "check/check.meter.card"
            commands.append(
                ("card", "meter", root / "check", "--serial", "check", "--electricity-kw", grid_kw)
            )
            commands.append(
                ("card", "feeder", root / "feeder", "--name", "north", "--meter-card", meter_card)
            )
        for name in self.site_names:
            (directory := root / name).mkdir()
            devices = 'feeder = "north"' * has_feeder + SITE_DEVICES.format(name=name, load_kw=SITE_KW)
            founders.write_private_file(
                directory / "devices.toml",
                founders.GRID_DEVICES.replace("2000", str(grid_kw)) if name == "grid" else devices,
            )
            (directory / "site.toml").write_text(founders.SITE_CONFIG + '[files]\ndirectory = "files"\n')
            (directory / "meter.toml").write_text('genesis = "../genesis.json"\nkey = "meter.key"\n')
            commands.append(("card", "meter", directory, "--serial", name, "--electricity-kw", grid_kw))
            meter_card = directory / f"{name}.meter.card"
            commands.append(
                (
                    "card",
                    "site",
                    directory,
                    "--devices",
                    directory / "devices.toml",
                    "--meter-card",
                    meter_card,
                )
            )
        self.meter_time_ms = (int(time.time() * 1000) // INTERVAL_MS - PAST_INTERVAL_COUNT) * INTERVAL_MS
        start = founders.format_time(self.meter_time_ms // 1000)
        (root / "charter.toml").write_text(f'name = "test"\nstart = {start}\n[parameters]\n{parameters}')
        commands.append(("genesis", "create", root / "charter.toml", root, "--output", root / "genesis.json"))
        commands += [("validator", "init", self.get_config(index)) for index in range(len(self.validators))]
        commands += [("site", "init", root / name / "site.toml") for name in self.site_names]
        self.run_all(installation, commands)
        self.genesis = read_genesis_file(root / "genesis.json")
        self.trust_options = (
            "--genesis",
            root / "genesis.json",
            "--fingerprint",
            format_fingerprint(self.genesis.fingerprint),
        )
        self._chains = {
            name: ReadingChain(load_credentials(root / name / "meter.toml"), root / name / "meter.key")
            for name in self.site_names
        }
        (root / "auditor/auditor.toml").write_text('genesis = "../genesis.json"\nkey = "auditor.key"\n')

    def start_validator(self, index, installation):
        self.validators[index].start(
            installation, "-m", "gridquorum", "validator", "run", self.get_config(index)
        )

    def restart_agents(self, installation):
        for index in range(len(self.agents)):
            configs = [self.root / name / "site.toml" for name in self.site_names[index :: len(self.agents)]]
            self.agents[index].kill()
            if len(configs) == 1:
                self.agents[index].start(installation, "-m", "gridquorum", "site", "run", *configs)
            else:
                self.agents[index].start(installation, SCRIPT_PATH, "agents", *configs)

    def confirm_meter_clocks(self, installation):
        """Commit timely first readings to the stopped ledger, so that the later ones count as a backlog.

        The meters' time lags behind the validators', which from rules 3 on would otherwise show a slow clock.
        """
        configs = [self.get_config(index) for index in range(len(self.validators))]
        for start in range(0, len(self.site_names), MAX_BATCH_ENTRY_COUNT):
            names = self.site_names[start : start + MAX_BATCH_ENTRY_COUNT]
            entries = [self._sign_reading(name, self.meter_time_ms).data.hex() for name in names]
            append_block(
                installation, configs, len(configs), time_ms=self.meter_time_ms + start, entries=entries
            )

    def start_meters(self, period_s):
        """Each meter drops its readings into its agent's inbox."""

        def run_meters():
            while not self._are_meters_stopped.wait(period_s):
                self._write_readings(lambda time_ms: time_ms + 1000)

        self._write_readings(lambda time_ms: time_ms + 1000 * bool(self.reading_digests))
        self._meter_thread = threading.Thread(target=run_meters)
        self._meter_thread.start()
        self.callback(self.stop_meters)

    def stop_meters(self):
        self._are_meters_stopped.set()
        self._meter_thread.join()

    def end_metered_interval(self):
        """Return that interval."""
        return (
            self._write_readings(lambda time_ms: (time_ms // INTERVAL_MS + 1) * INTERVAL_MS) // INTERVAL_MS
            - 1
        )

    def request_solve(self):
        """A site's battery fails, or is repaired."""
        self._is_battery_in_service = not self._is_battery_in_service
        state = {
            "device": "battery",
            "time": founders.format_time(time.time()),
            "in_service": self._is_battery_in_service,
        }
        (self.root / self.site_names[1] / "files/inbox/state.json").write_text(json.dumps(state))

    def read_blocks(self, validator, first_height=1, count=None):
        """A negative `first_height` counts from the end. A missing block is None."""
        with closing(FileDisk(self.get_config(validator).with_name("data"), is_owner=False)) as disk:
            reader = LedgerReader(disk, self.genesis.fingerprint)
            heights = range(1, reader.height + 1)[first_height - (first_height > 0) :][:count]
            return [
                item if isinstance(item, FinalizedBlock) else None for item in map(reader.read_block, heights)
            ]

    def wait_for_blocks(self, validator, first_height=1, count=None):
        """Like `read_blocks`, once none of them is missing. A snapshot leaves a gap until its backfill."""

        def read_complete_blocks():
            return all(blocks := self.read_blocks(validator, first_height, count)) and (blocks,)

        return wait_until(read_complete_blocks)[0]

    def read_tip(self, validator):
        return next((stored.block.header for stored in self.read_blocks(validator, -1) if stored), None)

    def read_status(self, site_name):
        path = self.root / site_name / "files/status.json"
        return json.loads(path.read_text()) if path.exists() else {}

    def _write_readings(self, advance_time):
        with self._meter_lock:
            self.meter_time_ms = time_ms = advance_time(self.meter_time_ms)
            for name in self.site_names:
                (inbox := self.root / name / "files/inbox").mkdir(parents=True, exist_ok=True)
                (inbox / "reading.tmp").write_text(format_reading(self._sign_reading(name, time_ms)))
                os.rename(inbox / "reading.tmp", inbox / f"reading-{time_ms}")
        return time_ms

    def _sign_reading(self, name, time_ms):
        energy_wh = SITE_KW * (time_ms - self.genesis.first_interval * INTERVAL_MS) // 3600
        registers_wh = (
            (0, energy_wh * (len(self._chains) - 1), 0, 0) if name == "grid" else (energy_wh, 0, 0, 0)
        )
        entry = self._chains[name].sign_reading(time_ms, registers_wh)
        self.reading_digests.add(entry.digest)
        return entry
