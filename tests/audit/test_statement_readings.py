"""Statements of a district whose readings, members or cases do not align with the intervals."""

import asyncio

import pytest
from msgspec.structs import replace

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement.table import read_statement
from gridquorum.client import ReadError, Verifier
from gridquorum.market.settlement.uncertified_trades import MAX_PROVISIONAL_INTERVAL_COUNT
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.changes import FeederLimits, SiteJoin
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from tests.audit.ledgers import write_copy
from tests.market.district import create_key
from tests.membership.changing_district import DRAWN_WH, create_site_card, start_district
from tests.membership.test_terms import apply_change, assert_statements_match


@pytest.mark.parametrize("offset_ms", [1_000, 4_000])
def test_energy_is_interpolated_from_the_last_reading_before_the_boundary(offset_ms, tmp_path):
    district = start_district()
    drawn_wh, digest = district.meters.pop(1)
    district.step_by_meter = dict.fromkeys((0, "check"), 2 * DRAWN_WH)
    sequence = district.get_interval()
    for _ in range(3):
        end_ms = (district.get_interval() + 1) * INTERVAL_MS
        for time_ms, step_wh in ((end_ms - 60_000, 4_000), (end_ms + offset_ms, 6_000)):
            sequence, drawn_wh = sequence + 1, drawn_wh + step_wh
            entry = district.sign_with(Reading(sequence, time_ms, (drawn_wh, 0, 0, 0), digest), "meter", 1)
            others, digest = district._sign_readings(end_ms) if time_ms > end_ms else [], entry.digest
            district.commit([entry, *others], elapsed_ms=time_ms - district.time_ms)
            while district.state.solve:
                district.run_solve()
            district.commit()
    assert not district.bills[-1][1].is_estimated
    assert_statements_match(district, tmp_path, [1])


def test_site_that_joins_a_congested_feeder_has_its_price_without_a_row(tmp_path):
    district = start_district()
    apply_change(district, FeederLimits(0, 0, (Bounds(5000, 5000), None)))
    district.run_solve()
    district.commit()
    district.run_intervals(2)
    apply_change(district, SiteJoin(create_site_card(3)))
    district.sites.append(3)
    district.install_meter(3)
    district.run_intervals(1)
    assert district.bills[-1][3].feeder_prices and district.bills[-1][3].metered_wh[0]
    assert_statements_match(district, tmp_path, [3])


def test_site_that_joins_among_provisional_plans_has_their_deadline(tmp_path, monkeypatch):
    """Trades become final after a number of provisional plans, which here began before the join."""
    get_result = Solve.get_result

    def get_provisional_result(solve):
        plan, warm_start = get_result(solve)
        return replace(plan, is_certified=False), warm_start

    monkeypatch.setattr(Solve, "get_result", get_provisional_result)
    district = start_district()
    apply_change(district, SiteJoin(create_site_card(3)))
    district.sites.append(3)
    district.install_meter(3)
    district.run_intervals(MAX_PROVISIONAL_INTERVAL_COUNT)
    assert_statements_match(district, tmp_path, [3])


def test_case_that_opened_before_the_period_is_listed(tmp_path):
    district = start_district()
    district.demand_w[1] = -200_000
    district.commit([district.sign(Reading(1, district.time_ms, (0, 0, 0, 0), bytes(32)), 1)])
    district.run_intervals(5)
    assert district.bills[-1][1].account.blocked_micros
    write_copy(tmp_path, district.seal_ledger())
    reader = CopyReader(Verifier(district.genesis), create_key("owner", 1), {0: tmp_path})
    period = range(district.bills[-1][1].interval, 1 << 40)
    records, _ = asyncio.run(read_statement(reader, district.members, 1, period, lambda _: None))
    assert [(item.flag.rule, item.closed_height) for item in records.flags] == [("meter_forgery", None)]
    assert not records.unreadable_flag_height
    flag_height, read_header = records.flags[0].height, reader.read_header

    async def read_unmoved_header(height=None):
        if height == flag_height:
            raise ReadError("the height has been moved")
        return await read_header(height)

    reader.read_header = read_unmoved_header
    records, _ = asyncio.run(read_statement(reader, district.members, 1, period, lambda _: None))
    assert (records.flags, records.unreadable_flag_height) == ([], flag_height)
