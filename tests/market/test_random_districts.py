"""Feasible districts publish every roll, keep their limits and get no scarcity price."""

import pytest

from tests.market.random_districts import list_violations


# In the last one, a store spreads the overload of a silent site's fallback over the whole day.
@pytest.mark.parametrize("seed", [*range(16), 337])
def test_feasible_district_is_planned_within_its_limits_at_ordinary_prices(seed):
    assert list_violations(seed) == []


@pytest.mark.parametrize("seed", range(2))
def test_nested_limits_are_kept_at_ordinary_prices(seed):
    assert list_violations(seed, is_nested=True) == []
