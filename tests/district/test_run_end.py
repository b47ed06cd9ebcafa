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
from tests.known_bugs import mark_known_bug

pytestmark = pytest.mark.district


@mark_known_bug("journal/bugs/bug-last-roll-missing-from-report.md")
def test_report_has_a_roll_that_is_published_while_the_run_ends(tmp_path, monkeypatch):
    create_report, output_directory, late_heights = _Run._create_report, tmp_path / "output", []

    async def create_report_after_roll(run, halt):
        """The clock skips the time that a slow end would take."""
        await run._fleet.set_time(run._clock.get_time_ms() + INTERVAL_MS)
        fingerprint = read_genesis_file(output_directory / GENESIS_FILE_NAME).fingerprint
        async with asyncio.timeout(120):
            while not late_heights:
                await asyncio.sleep(0.1)
                copy = LedgerCopy(output_directory / "validators" / "validator-00", fingerprint)
                heights = range(run._recorder.height + 1, copy.height + 1)
                late_heights.extend(
                    item for item in heights if copy.read_block(item).block.header.outcome.solve_end
                )
        return await create_report(run, halt)

    monkeypatch.setattr(_Run, "_create_report", create_report_after_roll)
    scenario = load_scenario(write_hub(tmp_path / "scenario"))
    report = run_simulation(scenario, RunOptions(output_directory, 4, minute_count=1), RunListener())
    assert late_heights[0] in [solve.height for solve in report.solves]
