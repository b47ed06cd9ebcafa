# A site that asked for solves more often than every 2 hours got none

**Found by** the history tester and the solves tester, both models.

**How it showed.** After its first six requests, all later ones were `rate_limited`.

**Cause.** A refused request was charged too.

**Fix.** Only a granted one is.

**Cost.** A site that asks without pause gets its solve every 2 hours.

**Test.** `tests/market/test_verdicts.py`: `test_site_that_asks_hourly_gets_a_solve_per_period`.
