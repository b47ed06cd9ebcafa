# After a default, invoices differ from their periods' final rows

**Found by:** the operator tester, a model, on four validators.

**Symptom:** A bakery's final rows summed to 2,460 and its invoice to 960, since its share of a default was on no invoice. The refund of 1,500 was then on the invoice of the period before its own. The account's total stayed right.

**Cause:** `clear_period` takes a default's shares from the deposits at once. `collect_invoices` books refunds, and what could not be collected or credited, to the oldest period that is not invoiced, whatever period their bill has.

**Status:** Not fixed, and not tried. An invoice would have to state its period's rows apart from what is already settled or carried over, which changes the account in each bill.

**Test:** `tests/market/test_clearing.py`, `test_invoice_has_the_shares_of_a_default_in_its_period`, which is expected to fail.
