# After a default, invoices differ from their periods' final rows

**Found by:** the operator tester, a model, on four validators.

**Symptom:** A bakery's final rows summed to 2,460 and its invoice to 960, since its share of a default was on no invoice. The refund of 1,500 was then on the invoice of the period before its own. The account's total stayed right.

**Cause:** `clear_period` takes a default's shares from the deposits at once. `collect_invoices` books refunds, and what could not be collected or credited, to the oldest period that is not invoiced, whatever period their bill has.

**Fix:** An invoice states that difference as `carried_micros`, so its amount less that is exactly the sum of its period's final rows. `account` and the dashboard show it.
No booking makes it 0. Collecting the shares with the next invoice would make the creditors wait for a period, and their claims would be carried over instead.
The amount stays what the site owes, since programs pay it.

**Cost:** One number in each invoice of a bill, and one array in each period.

**Across the upgrade:** Rules 4 did not keep that number, and the migration set it to 0. The money tester, a model, then saw `account` state final rows of 4,640 for 3,260.
An open period without a final day now carries its whole amount, which is exact. Any other period from before the upgrade states no split. Test: `test_invoice_that_spans_the_upgrade_states_its_whole_carried_amount_or_none`.

**Test:** `tests/market/test_clearing.py`: `test_invoice_has_the_shares_of_a_default_in_its_period`, and the random histories, which compare every invoice with its rows.
