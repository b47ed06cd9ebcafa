# Shortening the billing period multiplied the collateral

**Found by** the operator tester and the money tester, both models.

**How it showed.** A site had to post 129,666 instead of 43,200.

**Cause.** The invoice was divided by the new `period_day_count`.

**Fix.** It is divided by the intervals that it covers.

**Cost.** None.

**Test.** `tests/membership/test_forced_costs.py`: `test_collateral_covers_the_payment_term_whatever_part_of_a_period_was_billed`.
