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

**Regression:** The tester of the bills' fixes, a model, found that this delay repeated. A site that had paid more before, and
whose every payment of a call was then reversed, had no flag on day 18, while a site that paid nothing was flagged by day 10.
A call with such a reversal now clears the sum of the earlier receipts. If a second old receipt of exactly the amount paid
is reversed during the very next call, that call is overdue, as it is for a site that did not pay.

**A second regression:** The second reader of that fix, a model, found by calling `advance_calls` that the delay still repeats for other reversals: of
nearly all of a payment, in two batches, or after the next call. None of 30 calls was overdue, while the second one was for a site
that paid nothing. The treasurers must record a wrong receipt for every call.

**Closed** by a limit instead of matching amounts. A reversal has the next call's time only up to the sum of the earlier receipts, once in a period,
and not for a call that was paid late. Any other restores the call's due date, and what exceeds this call's receipts is overdue at once.
Making every further reversal overdue at once was simpler, but would flag a site for two typing errors before its call is due.
A site that has one wrong receipt in each period still gets the delay each time.

**Test:** `tests/market/test_returned_money.py`, `test_reversal_of_an_older_receipt_makes_no_paid_call_overdue`, the
tests before and after it, and `test_site_whose_every_payment_is_reversed_becomes_overdue`.
`test_site_whose_payments_are_reversed_otherwise_becomes_overdue` has the last three cases.
