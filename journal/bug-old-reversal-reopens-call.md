# Reversing an older receipt made a paid call overdue

**Found by:** the tester of the sites' and operators' fixes, a model.

**Symptom:** A site that had paid its call was flagged without any time to pay the difference.

**Cause:** A regression of [restoring a call](bug-reversed-receipt-keeps-call-paid.md). A reversal does not name its
receipt, so it was taken from the receipts since the call.

**Fix:** What a reversal adds is shown at once, but has the next call's time to pay. Only a reversal of exactly the
receipts since the call restores its due date too.

**Cost:** After a partial reversal, a site that does not pay is flagged one call later.

**Test:** `tests/market/test_returned_money.py`, `test_reversal_of_an_older_receipt_makes_no_paid_call_overdue` and the
test before it.

**Still open:** If the older receipt has exactly the amount that was paid since the call, as with a standing order, its
reversal is taken for that payment's. The entries are the same, so a fix needs the receipt's batch number in each reversal,
which was not tried. `test_reversal_of_an_older_receipt_of_the_same_amount_makes_no_paid_call_overdue` is expected to fail.
