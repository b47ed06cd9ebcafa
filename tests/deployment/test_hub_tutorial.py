"""Runs the shell blocks of docs/tutorial-hub.md, and checks what the page says about their results."""

import json
import re
import time
import tomllib
from importlib.util import find_spec

import pytest

from tests.deployment import tutorials
from tests.deployment.tutorials import read_rows, run_script

PAGE_PATH = tutorials.DOCS_DIRECTORY / "tutorial-hub.md"
PAGE_PORTS = [str(port) for port in (*range(7401, 7405), 7412, *range(7421, 7427))]
# Replaces the page's fixed delay. From `start` on, the battery's power depends on the time of day.
WAIT_FOR_BATTERY = """
until gridquorum site probe sites/offices/site.toml | grep -E 'power_w: -[12][0-9]{2},' ||
  (( $(date +%s) >= $(date -d "$(sed -n 's/^start = //p' charter.toml)" +%s) )); do sleep 1; done
"""


def create_script():
    ports = tutorials.assign_free_ports(PAGE_PORTS)
    expressions = "; ".join(f"s/^port = {old}$/port = {new}/" for old, new in ports.items())
    script = tutorials.replace_ports(tutorials.read_script(PAGE_PATH), ports)
    script = script.replace("cd hub\n", f"cd hub\nsed -i '{expressions}' */*/*.toml\n")
    return script.replace("\nsleep 15\n", WAIT_FOR_BATTERY)


def read_powers_kw(probe_path):
    """Return each table's power."""
    matches = re.findall(r"^\[([\w.]+)\].*?power_w: (\S+)", probe_path.read_text(), re.DOTALL | re.MULTILINE)
    return {table: float(text.replace(",", "")) / 1000 for table, text in matches}


@pytest.mark.district
@pytest.mark.skipif(not all(map(find_spec, ("ocpp", "pvlib", "pymodbus"))), reason="needs the extras")
def test_commands_lead_from_a_simulation_to_controlled_equipment(tmp_path):
    output, hub = run_script(create_script(), tmp_path), tmp_path / "hub"
    assert "warning" not in output

    report = json.loads((hub / "run" / "report.json").read_text())
    assert {solve["outcome"] for solve in report["solves"]} == {"published"}
    pattern = r"cost ([\d,.]+) and ([\d,.]+); peak (\d+) kW and (\d+) kW"
    printed, documented = (
        [float(number.replace(",", "")) for number in re.search(pattern, text).groups()]
        for text in (output, PAGE_PATH.read_text())
    )
    assert printed == pytest.approx(documented, rel=0.02)
    assert printed[2] <= 481

    assert len(read_rows(hub / "prices.csv")) == 96
    assert not list(hub.glob("sites/*/exchange/refused/*"))
    if time.time() < tomllib.loads((hub / "charter.toml").read_text())["start"].timestamp():
        powers_kw = read_powers_kw(hub / "load-step.txt")
        assert powers_kw["local_meter"] == pytest.approx(40, abs=1)
        assert powers_kw["equipment.battery"] < -100
