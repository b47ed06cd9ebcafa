"""Real processes correct a load step, and the checker catches a correction that breaks its rules."""

import numpy as np
import pytest

from gridquorum.simulation.events import LoadStep, SiteSilent
from gridquorum.simulation.history import HISTORY_FILE_NAME
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from tests.deployment.founders import run_command
from tests.market.limited_district import BATTERY, DEPOT, LIMIT_KW, create_limited_scenario
from tests.promises.checker import wire
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.records import read_history
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.checker.verdict import judge_history

pytestmark = pytest.mark.district


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("corrections")
    step = LoadStep(sites=("plant",), market="electricity", delta_kw=500, at_minute=5, duration_minutes=20)
    silence = SiteSilent(sites=("plant",), at_minute=4, duration_minutes=4)
    scenario = create_limited_scenario("grid", (DEPOT, BATTERY), events=(step, silence))
    options = RunOptions(directory, 4, minute_count=33, records_history=True)
    return directory, run_simulation(scenario, options, RunListener())


def test_corrections_keep_the_contract_and_every_promise(run):
    directory, report = run
    assert [interval.grid_metered_import_kwh <= LIMIT_KW / 4 for interval in report.intervals[:2]] == [
        True,
        True,
    ]
    verdict = judge_history(read_history(directory / HISTORY_FILE_NAME))
    assert verdict.violations == {}
    assert verdict.counts["corrected"] >= 2
    assert verdict.counts["held in a correction"] > 0
    assert verdict.counts["billed"] > 0
    run_command("audit", directory)


def test_correction_with_another_shift(run):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        correction = next(solve for solve in ledger.solves.values() if solve.is_correction)
        correction.shift = np.eye(2, wire.HORIZON, 9, "<i4").tobytes()
        return ledger

    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME), create_ledger=create_ledger)
    assert "shifts in force" in verdict.violations["corrected"][0]


def test_held_mean_that_the_meter_does_not_show(run, monkeypatch):
    monkeypatch.setattr(SignedEntries, "project_mean_w", lambda *_: np.array([600_000, 0]))
    verdict = judge_history(read_history(run[0] / HISTORY_FILE_NAME))
    assert "beyond its row and its meter" in verdict.violations["corrected"][0]
