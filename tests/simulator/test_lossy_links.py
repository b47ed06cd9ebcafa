"""Long solves with faulty validators, on distant links that lose packets or have little bandwidth."""

import pytest

from tests.known_bugs import mark_known_bug
from tests.simulator.timing.run import time_solves

# Of 200 rounds under mixed faults at 20 Mbit/s, on separate machines, before bids' signatures were checked.
MEASURED_DURATION_MS = 57_600
# For 400 bids, on a core that the validator does not share.
BID_SIGNATURES_MS = 22.0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A bare quorum waits for its slowest link in each phase, and one nearly always has a loss.",
)
def test_bare_quorum_keeps_the_pace_of_200_rounds_in_60_s():
    """The model's losses take longer to repair than those of a recent kernel with fillers."""
    _, steady = time_solves("pause", 0, validator_count=13, latency_ms=10, loss_share=0.02)
    assert 200 * steady.duration_ms / steady.round_count < 60_000


@mark_known_bug("checking the bids' signatures takes longer than the 2.4 s that this solve had left")
def test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s():
    """The model is faster than those machines, so it supplies only the time that the checks add."""
    unchecked, checked = (
        time_solves("mix", 0, 4, 200, 1, latency_ms=10, uplink_mbit_per_s=20, bid_signatures_ms=cost_ms)[0]
        for cost_ms in (0, BID_SIGNATURES_MS)
    )
    assert MEASURED_DURATION_MS + checked.duration_ms - unchecked.duration_ms < 60_000
