# Reversing an older receipt made a paid call overdue

**Found by:** the tester of the sites' and operators' fixes, a model.

**Symptom:** A site that had paid its call was flagged without any time to pay the difference.

**Cause:** A regression of [restoring a call](bug-reversed-receipt-keeps-call-paid.md). A reversal does not name its
receipt, so it was taken from the receipts since the call.

**Fix:** What a reversal adds is shown at once, but has the next call's time to pay. It restores the call's due date too
only if it cannot concern an older receipt: it is exactly the receipts since the call, and exceeds the sum of all earlier ones.

**Failed attempt:** The first fix lacked that last condition. With a standing order, an older receipt has exactly the amount
that was paid since the call, and the site was still flagged.

**Not chosen:** Naming the receipt's batch in each reversal would change the entry and the command, and one wrong number
would flag the site again.

**Cost:** After most reversals, a site that does not pay is flagged one call later. The state has one more number per site.

**Test:** `tests/market/test_returned_money.py`, `test_reversal_of_an_older_receipt_makes_no_paid_call_overdue` and the
tests before and after it.
