# A held row that contained a shift stopped all planning

**Found by:** the solves tester, a model.

**Symptom:** A boiler's agent fell silent while a shift was in force, and new drift followed. Seven quarter-hours
published nothing.

**Cause:** The retry of an infeasible solve dropped the shift to 0. The held row balances only with the shift in force.

**Fix:** If a site is held, `reduce_shift` tries the shift in force before none, once per market.

**Rejected or failed:** That alone was not enough. The held row differed from the shift by the last solve's residual of
180 W, which drove the price to its maximum; see bug-small-shift-sets-infeasible-price.md.

**Cost:** Up to one more retry per market. While the site is silent, each solve with new drift fails once before its
retry is published.

**Test:** `tests/market/test_imposed_limits.py`, `test_shift_in_a_held_row_stays_when_new_drift_cannot_be_repaid`.
