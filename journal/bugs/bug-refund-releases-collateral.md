# The refund of another site's default released collateral

**Found by:** the operator tester, a model.

**Symptom:** A bakery defaulted and later paid. The required collateral of offices with an unchanged draw fell from
1,920 to 500, and the ledger accepted a payout of the difference.

**Cause:** The requirement scaled the whole last invoice, with its refunds, penalties, held money and carried amounts.

**Fix:** It scales only the period's recurring lines.

**Test:** `tests/market/test_clearing.py`, `test_default_and_its_refund_change_no_required_collateral`.

**Cost:** One more amount per site in the state. The part of a period before an upgrade from 0.2.0 counts whole, [less held money](bug-migrated-hold-raises-collateral.md).
