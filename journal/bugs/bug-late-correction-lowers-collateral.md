# A late correction lowered the collateral

**Found by** the bills tester, a model.

**How it showed.** Two hours of readings crossed a period's end, and refunded a high estimate. The site then needed 1,687 as collateral, and 1,913 with timely readings.

**Cause.** A `correction` for the previous period counted as a recurring line of the period that billed it.

**Fix.** A bill's net refund for earlier periods does not count (`billing.py`). A net charge still does, or a site could hide its draw by always reporting late.

**Cost.** The earlier period's collateral still follows from its estimates.

**Test.** `tests/market/test_clearing.py`, `test_refund_for_an_earlier_period_lowers_no_required_collateral`.
