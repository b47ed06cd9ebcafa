"""Real processes correct a load step, and the checker catches a correction that breaks its rules."""

import numpy as np
import pytest
from msgspec.msgpack import decode, encode

from gridquorum.simulation.history import HISTORY_FILE_NAME
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from gridquorum.simulation.scenario import load_scenario
from tests.deployment.founders import run_command
from tests.oracle.checker import check_run
from tests.promises.checker import corrections, wire
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.records import read_history
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.checker.verdict import judge_history
from tests.scenario import builders

pytestmark = pytest.mark.district

LIMIT_KW = 500
INFEASIBLE_INTERVALS = range(97, 102)


def write_district(directory):
    """The grid contract is 0 in interval 97, so the rolls fail from minute 15 on."""
    document = builders.build_document([builders.build_load(300)])
    grid, plant = document["sites"]
    grid["devices"][0]["max_import_kw"] = "contract"
    plant["electricity"]["max_draw_kw"] = 900
    battery = {"type": "storage", "market": "electricity", "capacity_kwh": 400, "max_kw": 280}
    devices = [battery | {"initial_kwh": 200, "cost_per_kwh": 0.5}, builders.NIGHT_LOAD]
    document["sites"].append({"id": "store", "electricity": plant["electricity"], "devices": devices})
    step = {"type": "load_step", "sites": ["plant"], "market": "electricity", "delta_kw": 350}
    document["events"] = [
        {"type": "site_silent", "sites": ["plant"], "at_minute": 4, "duration_minutes": 4},
        *(step | {"at_minute": minute, "duration_minutes": 10} for minute in (5, 35)),
    ]
    cells = ["contract", *[LIMIT_KW] * 97, *[0] * 5]
    rows = zip(builders.build_rows(row_count=len(cells) - 1), cells, strict=True)
    return builders.write_scenario(directory, document, [[*row, str(cell)] for row, cell in rows])


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = write_district(tmp_path_factory.mktemp("corrections"))
    options = RunOptions(directory / "output", 4, minute_count=46, records_history=True)
    return directory / "output", run_simulation(load_scenario(directory), options, RunListener())


def test_corrections_keep_the_contract_and_every_promise(run):
    directory, report = run
    assert [item.grid_metered_import_kwh <= LIMIT_KW / 4 for item in report.intervals[:3]] == [True] * 3
    history = read_history(directory / HISTORY_FILE_NAME)
    verdict = judge_history(history, infeasible_intervals=INFEASIBLE_INTERVALS)
    assert verdict.violations == {}
    assert set(judge_history(history).violations) == {"published"}
    assert verdict.counts["relieved limits"] > 0
    assert verdict.counts["corrected"] > verdict.counts["amended"] > 0
    assert verdict.counts["held in a correction"] > 0
    assert verdict.counts["billed"] > 0
    assert check_run(directory.parent, directory).problems == []
    assert "OK: whole and right" in run_command("audit", directory)
    run_command("statement", directory, "--site", "store")


def test_correction_that_no_limit_s_meter_has_shown(run, monkeypatch):
    monkeypatch.setattr(SignedEntries, "find_contract_w", lambda _, site, __: None if site else (900_000, 0))
    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME))
    assert "no limit's meter showed a threat" in verdict.violations["corrected"][0]


@pytest.mark.parametrize("excess_kw", [6, 200])
def test_correction_that_sheds_too_little_or_nothing(run, monkeypatch, excess_kw):
    monkeypatch.setattr(corrections, "measure_mean_w", lambda *_: [-1000 * (LIMIT_KW + excess_kw), 0])
    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME))
    assert f"leaves {1000 * excess_kw} W of an excess" in verdict.violations["corrected"][0]


def test_amendment_that_changes_a_later_price(run):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        solve = next(solve for solve in ledger.solves.values() if solve.is_amendment)
        leaves = ledger.get_schedule_leaves(solve.last_height)
        summary = decode(leaves[0])
        summary[2] = summary[2][:80] + bytes(8) + summary[2][88:]
        leaves[0] = encode(summary)
        return ledger

    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME), create_ledger=create_ledger)
    assert "also changes the intervals" in verdict.violations["corrected"][0]


def test_correction_with_another_shift(run):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        correction = next(solve for solve in ledger.solves.values() if solve.is_correction)
        correction.shift = np.eye(2, wire.HORIZON, 9, "<i4").tobytes()
        return ledger

    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME), create_ledger=create_ledger)
    assert "shifts in force" in verdict.violations["corrected"][0]


def test_held_mean_that_the_meter_does_not_show(run, monkeypatch):
    monkeypatch.setattr(SignedEntries, "project_mean_w", lambda *_: np.array([300_000, 0]))
    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME))
    assert any("beyond its row and its meter" in text for text in verdict.violations["corrected"])
