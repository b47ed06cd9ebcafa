"""A park at its import limit, whose leader crashes in the middle of the stages, in real processes."""

import pytest

from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from gridquorum.simulation.scenario import load_scenario
from tests.deployment.founders import run_command
from tests.oracle.checker import check_run
from tests.scenario import builders

pytestmark = pytest.mark.district


def write_park(directory):
    """The load is 20 kW beyond the limit. The cheaper engine has nowhere to send its minimum load."""
    document = builders.build_document([builders.build_load(520)])
    document["sites"][0]["devices"][0] |= {"max_import_kw": 500, "max_export_kw": 0}
    document["sites"][1]["electricity"] = {"max_draw_kw": 600}
    for site_id, max_kw, min_on_kw, cost_per_kwh in (("large", 900, 600, 0.25), ("small", 200, 100, 0.3)):
        engine = builders.GENERATOR | {"max_kw": max_kw, "min_on_kw": min_on_kw, "cost_per_kwh": cost_per_kwh}
        document["sites"].append(
            {"id": site_id, "electricity": {"max_supply_kw": max_kw}, "devices": [engine]}
        )
    crash = {"type": "validator_fault", "mode": "crash", "count": 1, "duration_seconds": 2}
    document["events"] = [crash | {"at_solve": 1, "at_round": 30}]
    return builders.write_scenario(directory, document, builders.build_rows(row_count=104))


def test_stages_are_one_solve_that_outlasts_its_leader(tmp_path):
    directory, output_directory = write_park(tmp_path / "scenario"), tmp_path / "output"
    report = run_simulation(
        load_scenario(directory), RunOptions(output_directory, 4, solve_count=3), RunListener()
    )
    assert [(solve.solve, solve.outcome) for solve in report.solves] == [
        (1, "published"),
        (2, "published"),
        (3, "published"),
    ]
    assert "commitment" in report.solves[0].revisions and report.solves[0].round_count > 30
    assert report.replicas_identical and report.flags == [] and report.broken_set_point_count == 0
    assert check_run(directory, output_directory).problems == []
    assert "OK: whole and right" in run_command("audit", output_directory)
