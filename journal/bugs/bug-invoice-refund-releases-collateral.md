# An invoice's refund lowered the collateral

**Found by:** The tester of the operator's tools, a model.

**Symptom:** A refund for three earlier days cut the required collateral from 21,600 to 5,400.

**Cause:** `utility_invoice` lines counted as the period's recurring cost.

**Fix:** Like a correction, an invoice's or a restitution's line counts only if it is a charge.

**Test:** `tests/market/test_utility_invoices.py`, `test_refund_for_earlier_days_lowers_no_collateral`.

**Cost:** None.
