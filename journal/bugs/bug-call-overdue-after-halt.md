# After a halt, a call was overdue when it appeared

**Found by** the tester of the market's leads, a model.

**How it showed.** An honest site got `overdue_call`.

**Cause.** Calls, and invoices too, were dated by the settled interval.

**Fix.** Both are dated by the block of their bill. A first version dated empty calls so too, which postponed the first real one.

**Cost.** None.

**Test.** `tests/market/test_returned_money.py`: `test_time_to_pay_counts_from_the_bill_that_follows_a_halt`.
