"""A statement recomputes the fee of a row that the ledger has cut."""

from functools import partial

from gridquorum.market.credit import ranges
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import ParameterChange
from gridquorum.protocol.units import ELECTRICITY
from tests.market.test_containment import run_with_retries
from tests.membership.changing_district import DRAWN_WH, start_district
from tests.membership.test_terms import ADDER, apply_change, assert_statements_match

SITE, NEED_W = 1, 900_000


def test_statement_has_no_fee_for_a_draw_above_a_cut_row(tmp_path, monkeypatch):
    monkeypatch.setattr(ranges, "MIN_HISTORY_INTERVAL_COUNT", 1)
    district = start_district()
    district.run_solve = partial(run_with_retries, district.run_solve)
    # The collateral then covers almost no excess.
    apply_change(district, ParameterChange(0, {ADDER: 10_000_000}))
    district.lower_w[SITE, ELECTRICITY] = district.upper_w[SITE, ELECTRICITY] = NEED_W
    district.run_intervals(2)
    total_wh = NEED_W // 4 + DRAWN_WH
    district.step_by_meter = {SITE: NEED_W // 4, 0: total_wh, "check": total_wh}
    district.run_intervals(1)
    bill = district.bills[-1][SITE]
    assert bill.scheduled_w[ELECTRICITY] < 4 * bill.metered_wh[ELECTRICITY] == NEED_W
    assert (LineKind.DEVIATION_ADDER, ELECTRICITY) not in [(line.kind, line.market) for line in bill.lines]
    assert_statements_match(district, tmp_path, [SITE, 2])
