"""Which plans are marked as certified, in the header and in the schedule's summary."""

import msgspec
import pytest

from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.outcome import ScheduleReference, ScheduleSummary
from tests.market.district import District


def get_mark(district):
    summary = decode(district.transition.documents[0].leaves[0], ScheduleSummary)
    assert summary.is_certified is district.outcome.schedule.is_certified
    return summary.is_certified


def open_solve_after_demand_change():
    district = District()
    district.run_solve()
    district.demand_w[:, 0, :8] += 100_000
    district.open_solve()
    return district


@pytest.mark.parametrize("round_ms", [5, 50, 1000])
def test_speed_of_the_rounds_does_not_change_a_certified_plan(round_ms):
    expected, district = open_solve_after_demand_change(), open_solve_after_demand_change()
    expected.run_solve()
    while district.commit(district.create_bids(), elapsed_ms=round_ms).solve_end is None:
        pass
    assert get_mark(district) is True
    assert (district.get_schedule_w() == expected.get_schedule_w()).all()
    assert (district.state.schedule.plan.prices == expected.state.schedule.plan.prices).all()


def test_plan_that_its_deadline_cuts_short_is_provisional_until_the_next_solve():
    district = open_solve_after_demand_change()
    for _ in range(4):
        district.commit(elapsed_ms=8000, closes_round=False)
    assert district.run_solve().failure is None and get_mark(district) is False
    first_interval = district.state.schedule.plan.first_interval
    assert district.run_solve().failure is None and get_mark(district) is True
    assert district.state.schedule.plan.first_interval == first_interval


def test_plan_without_a_wide_site_is_provisional_if_the_prices_have_moved():
    district = open_solve_after_demand_change()
    assert district.run_solve(lambda: district.create_bids(excluded=[2])).failure is None
    assert get_mark(district) is False


@pytest.mark.parametrize("violation_count", [1, 2, 3])
def test_site_that_breaks_the_rules_cannot_deny_the_certificate(violation_count):
    district = open_solve_after_demand_change()

    def create_entries():
        is_bidding = district.outcome.open_solve.round <= violation_count
        return district.create_bids(excluded=[2]) + [district.create_bid(2, 10**7)] * is_bidding

    assert district.run_solve(create_entries).failure is None
    assert get_mark(district) is True and district.get_rows()[2].round == 0


@pytest.mark.parametrize("record_type", [ScheduleSummary, ScheduleReference])
def test_record_of_earlier_rules_has_no_mark(record_type):
    district = District()
    district.run_solve()
    data = district.transition.documents[0].leaves[0]
    fields = msgspec.msgpack.decode(
        data if record_type is ScheduleSummary else encode(district.outcome.schedule)
    )
    old_fields = fields[: record_type.__struct_fields__.index("is_certified")]
    assert decode(encode(old_fields), record_type).is_certified is None
