"""The driver's solves run under the credit that the ledger's own settlement leaves."""

from gridquorum.market.credit import ranges
from tests.oracle.comparison import MAX_COST_GAP, measure_schedule
from tests.oracle.driver import Driver, load_district


def run_rolls():
    driver = Driver(*load_district("8:winter:1"))
    assert all(driver.run_step(step).is_published for step in "crrrr")
    return driver


def test_delivered_rows_are_metered_and_cost_no_credit():
    driver = run_rolls()
    credit = driver.state.credit.ranges
    assert set(credit.measured_counts.tolist()) == {3}
    assert credit.envelope_w.any() and not credit.miss_scores.any()
    assert abs(measure_schedule(driver).cost_gap) <= MAX_COST_GAP


def test_comparison_detects_a_settlement_that_counts_delivered_rows_as_missed(monkeypatch):
    monkeypatch.setattr(ranges, "_find_missed_rows", lambda _, __, delivered_w: delivered_w >= 0)
    assert measure_schedule(run_rolls()).cost_gap > MAX_COST_GAP
