# A late correction lowers the collateral

**Found by** the bills tester, a model.

**How it shows.** Two hours of readings crossed a period's end, and refunded a high estimate. The site then needed 1,687 as collateral, and 1,913 with timely readings.

**Cause.** A `correction` for the previous period counts as a recurring line of the period that bills it.

**Still open.** No fix has been tried. Excluding only the refunds for earlier periods should work. Excluding all such corrections would let a site hide its draw by always reporting late.

**Test.** `tests/market/test_clearing.py`, `test_refund_for_an_earlier_period_lowers_no_required_collateral`, which is expected to fail.
