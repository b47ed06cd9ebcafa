"""Members with their own tariffs behind a shared limit, through a load step, in real processes."""

import csv
import io

import pytest

from gridquorum.audit.statement.table import COLUMN_NAMES
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from gridquorum.simulation.scenario import load_scenario
from tests.deployment.founders import run_command
from tests.oracle.checker import check_run
from tests.scenario import builders

pytestmark = pytest.mark.district


def write_hub(directory):
    """The members need 500 of their 600 kW, until the works draws 250 kW more. The depot sheds at 0.60."""
    flexible = builders.build_load(200) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.6}
    sites = [
        {"id": "works", "tariff": {"import_price": "import_price"}, "devices": [builders.build_load(300)]},
        {"id": "depot", "tariff": {"import_price": 0.25}, "devices": [flexible, builders.BATTERY]},
    ]
    step = {"type": "load_step", "sites": ["works"], "market": "electricity", "delta_kw": 250}
    document = builders.build_document() | {
        "shared_limit": {"max_import_kw": 600, "max_export_kw": 0},
        "sites": [site | {"electricity": {"max_draw_kw": 800}} for site in sites],
        "events": [step | {"at_minute": 17, "duration_minutes": 13}],
    }
    return builders.write_scenario(directory, document, builders.build_rows(row_count=104))


def test_load_step_is_corrected_and_only_it_is_billed(tmp_path):
    directory, output_directory = write_hub(tmp_path / "scenario"), tmp_path / "output"
    options = RunOptions(output_directory, 4, solve_count=7)
    report = run_simulation(load_scenario(directory), options, RunListener())
    assert "correction" in [solve.trigger for solve in report.solves]
    assert all(solve.is_certified and not solve.held_site_count for solve in report.solves)
    assert 590 <= 4 * report.intervals[1].grid_metered_import_kwh <= 600
    assert check_run(directory, output_directory).problems == []
    assert "OK: whole and right" in run_command("audit", output_directory)

    statement = run_command("statement", output_directory, "--site", "works")
    rows = csv.DictReader(io.StringIO(statement), COLUMN_NAMES)
    trades = [row for row in rows if row["line"] == "trade" and float(row["amount"])]
    assert [float(row["amount"]) for row in trades] == [pytest.approx(0.35 * 250 * 13 / 60, rel=0.1)]
