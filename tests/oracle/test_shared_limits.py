"""A small slice of `python -m tests.oracle.shared_limits`."""

import pytest

from tests.oracle.shared_limits import run_hub


@pytest.mark.parametrize(("seed", "is_binding"), [(1, False), (5, True)])
def test_solves_with_private_tariffs_agree_with_the_central_solver(seed, is_binding):
    verdicts, priced_counts = run_hub(seed, "cr", site_count=8)
    assert [verdict.list_violations() for verdict in verdicts] == [[], []]
    assert all(verdict.is_certified for verdict in verdicts)
    assert [count > 0 for count in priced_counts] == [is_binding] * 2
