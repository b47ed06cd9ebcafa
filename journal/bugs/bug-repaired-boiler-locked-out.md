# A repaired boiler could not end the shortage

**Found by:** the solves tester, a model.

**Symptom:** After an outage of 3.25 hours, 0 of 52 solves were published in the next 6 hours.

**Cause:** The failed solves left the boiler's rows in force, each counted as missed, and the misses removed its excess
for 22 hours.

**Fix:** A row that an infeasible solve left in force is no miss, since the site could not sell it back; it pays for the
failed solve instead. A retry also widens ranges that cause a shortage; see bug-small-collateral-never-plans.md.

**Cost:** Misses do not count in an interval whose roll was infeasible, for any site.

**Test:** `tests/market/test_imposed_limits.py`, `test_repaired_boiler_is_scheduled_at_once`.
