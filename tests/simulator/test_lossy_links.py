"""Solves on distant links that lose packets, while every validator that is up is needed for the quorum."""

import pytest

from tests.simulator.timing.run import time_solves


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A bare quorum waits for its slowest link in each phase, and one nearly always has a loss.",
)
def test_bare_quorum_keeps_the_pace_of_200_rounds_in_60_s():
    """The model's losses take longer to repair than those of a recent kernel with fillers."""
    _, steady = time_solves("pause", 0, validator_count=13, latency_ms=10, loss_share=0.02)
    assert 200 * steady.duration_ms / steady.round_count < 60_000
