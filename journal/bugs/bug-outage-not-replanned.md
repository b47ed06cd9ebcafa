# A solve that failed during another site's restart was not repeated

**Found by:** the history tester, a model.

**Symptom:** A factory reported an outage while the grid's agent was down. The solve failed, the schedule went on
counting on the failed engine, and the factory was billed for a failed solve.

**Cause:** After a failed solve no row shows that a site was missing, so nobody asked again.

**Fix:** The header's `missed_solve` names the missing sites, whose agents ask when they return. If that solve is
published in the same interval, the failed one costs nothing.

**Cost:** If the site returns only in a later interval, the outage is still billed as a failed solve.

**Test:** `tests/market/test_missed_solves.py`, `test_solve_that_failed_without_a_site_is_repeated_and_costs_nothing`.
