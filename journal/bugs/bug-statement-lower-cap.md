# `statement` rejected bills after the cap was lowered

**Found by** the money tester and the operator tester, both models.

**How it showed.** 31 of 49 correct trades differed.

**Cause.** It applied an interval's final cap to all its trades.

**Fix.** A cap applies from the first trade that was scarce under the parameters of its time.

**Cost.** None.

**Test.** `tests/membership/test_forced_costs.py`: `test_statement_applies_a_cap_only_from_the_trade_that_fixed_it`.
