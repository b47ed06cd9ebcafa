# If all members defaulted, they paid twice

**Found by** the money tester, a model.

**How it showed.** They paid 2,841 as arrears, and again as `balancing`.

**Cause.** The balancing account bore the write-off, but the default fund received the recovery.

**Fix.** The default fund may be negative. A recovery refills it, or else the next period's solvent members do.

**Cost.** Until then the creditors are not credited in full.

**Test.** `tests/market/test_returned_money.py`: `test_defaults_cost_nobody_anything_once_all_arrears_are_paid`.
