"""The bills of an interval that no schedule covers follow the meters."""

import pytest

from gridquorum.simulation.events import LoadStep
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import create_generator, create_grid, create_load, create_site


def compute_first_amounts(next_share):
    """The depot draws nothing in interval 0, and then `next_share` of 400 kW. Its readings are late."""
    district = District(
        create_grid(1000),
        create_site("plant", create_load(500)),
        create_site("office", create_load(450)),
        create_site("depot", create_load(400, "depot")),
        create_site("engine", create_generator(600, 0.8)),
        profiles={"depot": (0,) + (next_share,) * 95},
    )
    # The first block then follows the start of interval 0.
    district.halt_ledger(15.3)
    district.delay_readings("depot", 19)
    district.run_until(3)
    district.start_event(LoadStep, "plant", market="electricity", delta_kw=220)
    district.run_until(18)
    return {site: district.sum_lines(site) for site in ("plant", "office", "depot")}


def test_next_row_of_a_site_with_late_readings_moves_no_money():
    assert compute_first_amounts(1) == pytest.approx(compute_first_amounts(0), abs=0.05)
