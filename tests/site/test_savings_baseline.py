"""The costs without the district must be ones that its members could have had."""

from tests.known_bugs import mark_known_bug
from tests.site.test_savings import LOAD, compare


@mark_known_bug("alone, a site imports at the tariff although the shared grid connection is full")
def test_congested_connection_is_no_cost_of_cooperating():
    """The price is 0.5 against a tariff of 0.3, so the connection cannot supply all loads either way."""
    costs = compare(LOAD, electricity=0.5)
    assert costs.cost <= costs.standalone_cost + 0.01
