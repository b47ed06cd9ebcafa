"""Runs the shell blocks of docs/tutorial.md, and checks what the page says about their results."""

import json
import re
import shutil

import pytest

from tests.deployment import tutorials
from tests.deployment.tutorials import read_rows, run_script

PAGE_PATH = tutorials.DOCS_DIRECTORY / "tutorial.md"
PAGE_PORTS = ("7401", "7402", "7403", "7404", "7411")


def create_script():
    ports = tutorials.assign_free_ports(PAGE_PORTS)
    meter_port_line = f"echo 'port = {ports['7411']}' >> meters/bakery/meter.toml\n"
    script = tutorials.replace_ports(tutorials.read_script(PAGE_PATH), ports)
    return script.replace("gridquorum meter run", f"{meter_port_line}gridquorum meter run")


@pytest.mark.district
@pytest.mark.skipif(shutil.which("curl") is None, reason="needs `curl`")
def test_commands_lead_from_a_simulation_to_live_set_points(tmp_path):
    output, park = run_script(create_script(), tmp_path), tmp_path / "park"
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
