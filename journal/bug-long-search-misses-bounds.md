# A long search can still miss a bound

**Found by:** `tests.oracle.differential`, in 2 of 4,752 solves of the seeds 61109 and up, with at most 40 sites. **Open.**

**Symptom:** After an outage in seed 61375, a solve of 65 rounds had a price 9.9% off. In seed 61422, one of 258 rounds was 0.11% cheaper than the optimum, where 0.1% is allowed.

**Cause:** Not traced.

**Attempt:** Both are the same with and without [the check of each site's marginal costs](bug-residual-hides-moving-site.md). Nothing else was tried.

**Test:** `test_long_search_meets_the_bounds` in `tests/oracle/test_differential.py`, which is expected to fail.
