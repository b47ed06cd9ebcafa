"""A run's report tells an honest site's slow bid from a replayed one."""

import pytest

from gridquorum.protocol.outcome import Reason
from gridquorum.simulation.launcher.recorder import classify_rejection


@pytest.mark.parametrize(
    ("reason", "solve_end_height", "expected"),
    [
        (Reason.WRONG_SOLVE, 99, Reason.SUPERSEDED),
        (Reason.WRONG_SOLVE, 96, Reason.WRONG_SOLVE),
        (Reason.WRONG_SOLVE, None, Reason.WRONG_SOLVE),
        (Reason.NON_CONVEX, 99, Reason.NON_CONVEX),
    ],
)
def test_only_a_bid_that_just_misses_its_solve_is_redundant(reason, solve_end_height, expected):
    assert classify_rejection(reason, 100, solve_end_height) == expected
