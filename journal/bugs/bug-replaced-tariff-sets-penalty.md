# A former holder's tariff still set the reference price

**Found by** the operator tester, a model.

**How it showed.** A generator paid `missed_row` at the former holder's 0.15, under a tariff of 0.03.

**Cause.** Bills took the highest tariff of all holders, and a tariff repeats daily.

**Fix.** Only a connection whose meter counts in the interval explains its price.

**Cost.** None.

**Test.** `tests/membership/test_forced_costs.py`: `test_replaced_tariff_sets_no_reference_price`.
