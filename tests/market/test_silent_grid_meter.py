"""An outage of the grid connection's meter opens no case, even if the import exceeds that connection."""

from functools import partial

import pytest

from gridquorum.protocol.units import ELECTRICITY, QWH_PER_WH
from tests.market import test_late_readings
from tests.market.metered_district import create_scenario
from tests.market.test_late_readings import GRID, ExactDistrict


@pytest.mark.parametrize("fault", [{"counts": {GRID: 0}}, {"dead_meters": [GRID]}], ids=["late", "lost"])
def test_import_beyond_the_connection_opens_no_case_while_its_meter_is_silent(fault, monkeypatch):
    monkeypatch.setattr(test_late_readings, "create_scenario", partial(create_scenario, limit_kw=2400))
    district, site_wh = ExactDistrict(0), 475_000
    assert QWH_PER_WH * GRID * site_wh > 1.15 * district.topology.connections_w[GRID, ELECTRICITY].max()
    district.true_wh[:GRID], district.true_wh[GRID:] = site_wh, GRID * site_wh
    for index in range(10):
        district.run_interval(**(fault if 3 <= index < 7 else {}))
    assert {flag.rule for flag in district.flags} <= {"meter_silent"}
    assert district.sum_billed_wh(GRID) == -10 * GRID * site_wh
