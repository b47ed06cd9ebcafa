"""Long solves with faulty validators, on distant links that lose packets or have little bandwidth."""

from statistics import fmean

import pytest

from tests.simulator.timing.run import time_solves

# For 400 bids, on a core that the validator does not share.
BID_SIGNATURES_MS = 22.0
WAN = {"latency_ms": 10, "uplink_mbit_per_s": 20, "bid_signatures_ms": BID_SIGNATURES_MS}
# With it, the model of 0.3.0 is a little slower than 31 separate machines were without filler segments.
FITTED_RETRANSMISSION_TIMEOUT_MS = 80.0
# The slowest solve of 31 real validators under mixed faults, over the model's mean with 13, which is a fifth
# of the work of its 31; see journal/bugs/bug-long-solve-at-20-mbit-has-no-margin.md.
FULL_SIZE_FACTOR = 48.5 / 36.4


def test_bare_quorum_keeps_the_pace_of_200_rounds_in_55_s():
    _, steady = time_solves(
        "pause", 0, 13, loss_share=0.02, retransmission_timeout_ms=FITTED_RETRANSMISSION_TIMEOUT_MS, **WAN
    )
    assert 200 * steady.duration_ms / steady.round_count < 55_000


@pytest.mark.parametrize(("validator_count", "seed_count"), [(13, 4), (31, 1)])
def test_bare_quorum_keeps_the_pace_of_200_rounds_in_60_s_if_a_retransmission_takes_200_ms(
    validator_count, seed_count
):
    """That is the floor of Linux before 6.15, unless `net.ipv4.tcp_rto_min_us` lowers it."""
    solves = [
        time_solves("pause", seed, validator_count, latency_ms=10, loss_share=0.02)[1]
        for seed in range(seed_count)
    ]
    assert 200 * max(solve.duration_ms / solve.round_count for solve in solves) < 60_000


def measure_check_time_ms(seed):
    """The model is faster than real machines, so it supplies only the time that the checks add."""
    unchecked, checked = (
        time_solves("mix", seed, 4, 200, 1, **WAN | {"bid_signatures_ms": cost_ms})[0]
        for cost_ms in (0, BID_SIGNATURES_MS)
    )
    return checked.duration_ms - unchecked.duration_ms


def test_signature_checks_add_less_than_their_own_time_to_200_rounds():
    assert fmean(map(measure_check_time_ms, range(2))) < 200 * BID_SIGNATURES_MS


@pytest.mark.parametrize("seed", range(5))
def test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s(seed):
    """The faults start in round 3, and every bid's signature is checked."""
    (solve,) = time_solves("mix", seed, 13, 200, 1, is_cold=True, **WAN)
    assert solve.round_count >= 200
    assert FULL_SIZE_FACTOR * solve.duration_ms < 60_000
