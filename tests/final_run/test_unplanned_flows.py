"""Deviations that reverse the grid connection's flow. It imports at 0.20, and exports at 0.05."""

import numpy as np
import pytest

from gridquorum.market.settlement.charges import charge_interval
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.settlement.pools import sum_by_site
from gridquorum.market.settlement.rent import GridTerms, Rent
from gridquorum.protocol.bills import LineKind
from tests.final_run.districts import District
from tests.final_run.test_charges import create_position, stack_markets


def compute_shortfalls(price, rows_kwh, metered_kwh, import_price=200_000):
    """Return by site in currency. The last site is the grid connection, which has the members' sum."""
    rows_wh, metered_wh = (1000 * np.array([*item, -sum(item)]) for item in (rows_kwh, metered_kwh))
    rent = Rent(0, GridTerms(import_price, 50_000, 1 << 30, 1 << 30))
    network, position = District(0, 4, 2).network, create_position(price, rows_wh, rents={4: rent})
    terms = freeze_terms(network, position, (price, price), 0, 0, overrun_price_micros_per_kwh=4_000_000)
    charges = charge_interval(network, terms, stack_markets(metered_wh), np.zeros(3, np.bool_))
    return pytest.approx(sum_by_site(charges.postings, 5, LineKind.FEEDER_SHORTFALL) / 1e6, abs=1e-4)


def test_sites_beyond_their_rows_cover_the_tariff_of_an_unplanned_import():
    assert compute_shortfalls(50_000, [10, 10, 10, -70], [100, 40, 10, -70]) == [9, 3, 0, 0, -12]
    assert compute_shortfalls(150_000, [10, 10, 10, -30], [50, 10, 0, -30]) == [1.5, 0, 0, 0, -1.5]


def test_deviation_that_the_price_covers_pays_no_shortfall():
    assert compute_shortfalls(50_000, [10, 10, 10, -70], [50, 10, 10, -70]) == [0] * 5
    assert compute_shortfalls(200_000, [10, 10, 10, 10], [100, 10, 10, 10]) == [0] * 5


def test_declared_tariff_counts_only_up_to_the_price_cap():
    assert compute_shortfalls(50_000, [10, 0, 0, -10], [20, 0, 0, -10], 1 << 30) == [39.5, 0, 0, 0, -39.5]


def test_sites_below_their_rows_cover_the_tariff_of_an_unplanned_export():
    assert compute_shortfalls(200_000, [100, 0, 0, -70], [0, 0, 0, -70]) == [10.5, 0, 0, 0, -10.5]
