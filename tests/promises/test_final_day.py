"""Real processes make a day final under faults, and every replica serves the same final bills."""

from collections import Counter

import pytest

from gridquorum.simulation.history import HISTORY_FILE_NAME
from tests.district.support import Size
from tests.promises.checker import wire
from tests.promises.checker.records import read_history
from tests.promises.checker.verdict import judge_history
from tests.promises.test_campaigns import run_and_judge

pytestmark = pytest.mark.district

SITE_COUNT, VALIDATOR_COUNT = 12, 4


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("final_day")
    size = Size(SITE_COUNT, VALIDATOR_COUNT)
    _, verdict = run_and_judge(
        directory, size, "final_day", reading_period_ms=wire.INTERVAL_MS, max_step_ms=16 * wire.INTERVAL_MS
    )
    return directory / HISTORY_FILE_NAME, verdict


def test_day_becomes_final_and_replaces_its_provisional_bills(run):
    path, verdict = run
    assert verdict.counts["final days"] == 1
    assert verdict.counts["register totals"] == verdict.counts["resettlements"] == SITE_COUNT
    assert verdict.counts["measured final intervals"] == SITE_COUNT * wire.DAY_INTERVAL_COUNT
    assert verdict.counts["feeder gaps"] > 0
    # The validator that has lost its disk may still be fetching that height.
    reply_counts = Counter(read.site for read in read_history(path)["FinalBillRead"])
    assert min(reply_counts[site] for site in range(SITE_COUNT)) >= VALIDATOR_COUNT - 1


@pytest.mark.parametrize("leaf_index", [0, 1])
def test_one_replica_that_serves_another_day_or_final_bill(run, leaf_index):
    history = read_history(run[0])
    history["FinalBillRead"][-1].leaves[leaf_index] += b"\0"
    assert "final bills that were served" in judge_history(history).violations["identical"][0]
