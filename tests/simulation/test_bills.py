"""A run's report has each site's whole bill, and says which days are final."""

import csv
from decimal import Decimal
from types import SimpleNamespace

import pytest

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.bills import list_day_bills
from tests.audit.statements import finish_due_work, skip_intervals
from tests.district.support import District
from tests.membership.changing_district import start_district


def create_store(district, lost_heights=()):
    blocks = dict(enumerate(district.seal_ledger().blocks, 1))
    return SimpleNamespace(
        read_header=lambda height: blocks[height].block.header,
        read_documents=lambda height: None if height in lost_heights else blocks[height].documents,
    )


def test_projected_day_equals_the_final_one_that_the_ledger_publishes_later():
    district = start_district()
    first_interval = district.genesis.first_interval
    for count in (HORIZON // 2, first_interval + HORIZON - district.get_interval() - HORIZON // 2):
        skip_intervals(district, count)
    (projected,) = list_day_bills(district.state, create_store(district))
    skip_intervals(district, 10)
    finish_due_work(district)
    final, later = list_day_bills(district.state, create_store(district))
    assert [
        (day.first_interval - first_interval, day.end_interval - first_interval, day.is_final)
        for day in (projected, final, later)
    ] == [
        (0, HORIZON, False),
        (0, HORIZON, True),
        (HORIZON, HORIZON + 10, False),
    ]
    assert sorted(projected.lines, key=str) == sorted(final.lines, key=str)
    assert LineKind.BALANCING in {kind for _, kind, _, _ in final.lines}
    lost_heights = [district.state.settlement.final_bills.reference.height]
    assert list_day_bills(district.state, create_store(district, lost_heights)) is None


@pytest.mark.district
def test_short_run_gives_every_site_its_whole_bill(tmp_path):
    district = District(tmp_path)
    bills = district.simulate("--minutes", 35)["bills"]
    with (district.output_directory / "bills.csv").open(encoding="utf-8") as file:
        rows = list(csv.DictReader(file))
    assert (bills["final_interval_count"], bills["projected_interval_count"]) == (0, 2)
    assert {row["status"] for row in rows} == {"projected"}
    assert {"trade", "deviation", "feeder_loss", "balancing"} <= {row["line"] for row in rows}
    assert list(bills["total_by_site"]) == [site.id for site in district.scenario.sites]
    for site_id, total in bills["total_by_site"].items():
        assert total == float(sum(Decimal(row["amount"]) for row in rows if row["site_id"] == site_id))
    # Only the rounding of the shares stays with the district.
    assert sum(bills["total_by_site"].values()) == pytest.approx(0, abs=1e-4)
