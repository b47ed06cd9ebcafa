"""Runs the shell blocks of docs/tutorial.md, and checks what the page says about their results."""

import contextlib
import csv
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from tests.deployment.processes import is_listening

ROOT = Path(__file__).parents[2]
EXAMPLE = ROOT / "examples" / "business-park"
PAGE_PATH = ROOT / "docs" / "tutorial.md"
PAGE_PORTS = ("7401", "7402", "7403", "7404", "7411")
# Below the ephemeral range, from which an outgoing connection could take a port before its service starts.
# No other test uses it.
FREE_PORT_RANGE = range(23_500, 27_000)
TIMEOUT_S = 300


def create_script():
    """The page's ports are replaced by free ones, since other districts may run on this machine."""
    script = "".join(re.findall(r"```sh\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL))
    free_ports = (str(port) for port in random.sample(FREE_PORT_RANGE, 100) if not is_listening(port))
    ports = {port: next(free_ports) for port in PAGE_PORTS}
    meter_port_line = f"echo 'port = {ports['7411']}' >> meters/bakery/meter.toml\n"
    script = re.sub(rf"\b({'|'.join(ports)})\b", lambda match: ports[match[0]], script)
    return script.replace("gridquorum meter run", f"{meter_port_line}gridquorum meter run")


def run_script(script, directory):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    log_path = directory / "script.log"
    with log_path.open("w") as log:
        command = ["bash", "-e", "-o", "pipefail", "-c", script]
        shell = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=log, stderr=log, start_new_session=True
        )
    try:
        exit_code = shell.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert exit_code == 0, log_path.read_text()
    return log_path.read_text()


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def test_device_files_equal_the_scenario():
    sites = tomllib.loads((EXAMPLE / "scenario.toml").read_text())["sites"]
    for site in sites:
        path = EXAMPLE / "sites" / site["id"] / "devices.toml"
        assert tomllib.loads(path.read_text()) == {"sites": [site]}


@pytest.mark.district
@pytest.mark.skipif(shutil.which("curl") is None, reason="needs `curl`")
def test_commands_lead_from_a_simulation_to_live_set_points(tmp_path):
    shutil.copytree(EXAMPLE, tmp_path / EXAMPLE.relative_to(ROOT))
    output, park = run_script(create_script(), tmp_path), tmp_path / "output" / "park"
    assert "warning" not in output

    report = json.loads((park / "run" / "report.json").read_text())
    assert {solve["outcome"] for solve in report["solves"]} == {"published"}
    pattern = r"cost ([\d.]+) and ([\d.]+); peak \d+ kW and (\d+) kW"
    printed, documented = (re.search(pattern, text).groups() for text in (output, PAGE_PATH.read_text()))
    assert list(map(float, printed)) == pytest.approx(list(map(float, documented)), rel=0.005)

    trade = next(row for row in read_rows(park / "bakery.csv") if row["line"] == "trade")
    assert float(trade["energy_kwh"]) == 75
    assert float(trade["amount"]) == pytest.approx(18, abs=0.1)

    solves = json.loads((park / "outage" / "report.json").read_text())["solves"]
    failure = next(solve["failure"] for solve in solves if solve["outcome"] == "failed")
    assert failure["cause"] == "infeasible"
    assert "grid" in failure["site_ids"]
    assert failure["imbalance_kw"] > 0
    assert failure["interval_start"].startswith("2026-03-11")
    assert f"; names {', '.join(failure['site_ids'][:3])}\n" in output
    assert solves[-1]["outcome"] == "published"

    assert '"source": "schedule"' in output
    assert len(read_rows(park / "prices.csv")) == 96
