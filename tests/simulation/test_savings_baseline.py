"""The costs without the district must be ones that its members could have had."""

import numpy as np
import pytest

from gridquorum.simulation.launcher.savings import compute_congestion_adjustments
from gridquorum.site import specification as spec
from tests.site.test_savings import LOAD, compare


def compute_costs(sites, price):
    members = [compare(*devices, electricity=price) for devices in sites]
    series = np.array([(item.draw_kw, item.standalone_draw_kw, item.congestion_prices) for item in members])
    costs = np.array([(item.cost, item.standalone_cost) for item in members])
    return (costs + compute_congestion_adjustments(*series.swapaxes(0, 1))) / 24


@pytest.mark.parametrize("price", [0.45, 0.5, 2.0])
def test_congested_connection_is_no_cost_of_cooperating(price):
    """The tariff is 0.3. Alone the members would import 200 kW, and the connection has 120 kW."""
    costs = compute_costs([[LOAD], [LOAD, spec.Generator("electricity", 80, 0.4)]], price)
    assert (costs[:, 0] <= costs[:, 1] + 0.01).all()
    assert costs.sum(axis=0) == pytest.approx([120 * 0.3 + 80 * 0.4, 120 * 0.3 + 80 * price], abs=0.01)


def test_lone_members_that_fit_the_connection_pay_only_the_tariff():
    adjustments = compute_congestion_adjustments(
        np.full((2, 4), 100), np.full((2, 4), 60), np.full((2, 4), 0.2)
    )
    assert adjustments == pytest.approx(np.array([[-20, 0], [-20, 0]]))
