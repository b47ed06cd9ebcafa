"""The checker passes a district whose supplier lies between the stages, and catches a missing cap."""

import pytest
from msgspec.msgpack import decode, encode

from gridquorum.market.solve import publication
from gridquorum.protocol.entry_table import EntryTable
from tests.attacks.test_money import PLANT
from tests.attacks.test_staged_lies import create_plant_scenario, lie_between_stages
from tests.promises.recorded_district import RecordedDistrict


def run_district(end_minute):
    district = RecordedDistrict(create_plant_scenario())
    lie_between_stages(district.agents[PLANT], 0.0, 2.0)
    district.run_until(end_minute)
    return district


@pytest.fixture(scope="module")
def district():
    return run_district(17)


def test_capped_schedules_and_their_bills_pass(district):
    schedule_verdict, account_verdict = district.judge_schedules(), district.judge_accounts()
    assert schedule_verdict.violations == account_verdict.violations == {}
    assert schedule_verdict.counts["schedules with relaxed prices"] >= 3 and account_verdict.counts["billed"]
    assert district.bills[0][0].prices_micros_per_kwh[0] == pytest.approx(600_000, rel=0.05)


def test_price_beyond_the_cap(monkeypatch):
    monkeypatch.setattr(publication, "cap_prices", lambda _topology, _settlement, plan: plan)
    assert "passes its cap" in run_district(-1).judge_schedules().violations["capped"][0]


def test_summary_without_its_relaxed_prices(district):
    def remove_relaxed_prices(ledger):
        leaves = next(iter(ledger.schedules.values()))
        leaves[0] = encode([*decode(leaves[0])[:10], None])

    assert (
        "states no relaxed prices" in district.judge_schedules(remove_relaxed_prices).violations["capped"][0]
    )


def test_row_of_a_relaxed_bid(monkeypatch):
    def read_firm_bids(table, read_bids=EntryTable.read_bids):
        bids = read_bids(table)
        return bids._replace(is_relaxed=bids.is_relaxed & False)

    monkeypatch.setattr(EntryTable, "read_bids", read_firm_bids)
    assert "is not its signed bid" in run_district(-1).judge_schedules().violations["signed"][0]
