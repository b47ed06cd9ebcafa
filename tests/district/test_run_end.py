"""A simulation's report is complete, although its validators keep running while it is written."""

import asyncio

import pytest

from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import _Run, run_simulation
from gridquorum.simulation.scenario import load_scenario
from tests.district.test_shared_limit import write_hub

pytestmark = pytest.mark.district

# Several times what a roll of this district takes.
ROLL_DURATION_S = 10


def test_report_has_every_solve_of_the_ledger_however_slowly_the_run_ends(tmp_path, monkeypatch):
    create_report, output_directory = _Run._create_report, tmp_path / "output"

    async def create_report_after_roll(run, halt):
        """The clock skips the time that a slow end would take."""
        await run._fleet.set_time(run._clock.get_time_ms() + INTERVAL_MS)
        await asyncio.sleep(ROLL_DURATION_S)
        return await create_report(run, halt)

    monkeypatch.setattr(_Run, "_create_report", create_report_after_roll)
    scenario = load_scenario(write_hub(tmp_path / "scenario"))
    report = run_simulation(scenario, RunOptions(output_directory, 4, minute_count=1), RunListener())
    fingerprint = read_genesis_file(output_directory / GENESIS_FILE_NAME).fingerprint
    copy = LedgerCopy(output_directory / "validators" / "validator-00", fingerprint)
    headers = [copy.read_block(height).block.header for height in range(1, copy.height + 1)]
    end_heights = [header.context.height for header in headers if header.outcome.solve_end]
    assert end_heights
    assert end_heights == [solve.height for solve in report.solves]
