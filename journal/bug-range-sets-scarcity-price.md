# A repaired boiler's range shed load at a scarcity price

**Found by:** the solves tester, a model.

**Symptom:** For two hours after an outage, a boiler could bid 404 of its 1,000 kW. Heat cost 4.00 instead of 0.07, and
load was shed.

**Cause:** Missed rows had removed the boiler's excess, and ranges were widened only after an infeasible solve.

**Fix:** A balanced solve is retried with the range doubled, up to three times, if a trusted site is at its range while
the price is scarce.

**Cost:** Up to three more attempts per solve while that lasts. A supplier may then sell eight times its range without
credit. A range can still set a price below the scarcity price, or any price if eight times is too little or the solve
has used a quarter of its time.

**Test:** `tests/market/test_imposed_limits.py`, `test_range_does_not_shed_load`.
