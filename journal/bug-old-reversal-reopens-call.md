# The reversal of an older receipt makes a paid call overdue

**Found by:** a tester of the sites' fixes, a model, with the market's rules in one process.

**Symptom:** A site paid its whole call of 755 in time. At the due date a wrong receipt of 10 from before the call was
reversed. The call was then overdue by 10, so the site had no credit until it paid that.

**Cause:** A reversal [restores the call](bug-reversed-receipt-keeps-call-paid.md) by up to the receipts since then, and
does not name the receipt that it cancels.

**Open:** With a payment of 755 since the call, a reversal of 10 may correct that payment or an older one. Only the first
should restore the call, and the entries are the same. Ignoring both was the earlier bug, which delays a true
`overdue_call` by one call. A fix needs the receipt's batch number in each reversal, which was not tried.

**Test:** `tests/market/test_returned_money.py`, `test_reversal_of_an_older_receipt_makes_no_paid_call_overdue`, is
expected to fail.
