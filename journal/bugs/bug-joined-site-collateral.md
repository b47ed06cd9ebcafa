# A site that joined late in a period needed too little collateral

**Found by** the operator tester, a model.

**How it showed.** After a twelfth of a period it needed a twelfth of the collateral.

**Cause.** Its invoice was divided by the whole period.

**Fix.** It is divided by the intervals since the site joined.

**Cost.** A site that joins just before the end is judged by few intervals, until its next invoice.

**Test.** `tests/membership/test_forced_costs.py`: `test_collateral_covers_the_payment_term_whatever_part_of_a_period_was_billed`.
