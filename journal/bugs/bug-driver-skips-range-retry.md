# The comparison counted a retried solve as failed

**Found by:** `tests.oracle.differential`, with seed 53038.

**Symptom:** Two feasible solves were reported as failed, with a surplus of 33 kW.

**Cause:** The error was the test driver's. A site that could take the surplus was at its bid range of 5 kW, so the market opened a retry with a wider range. The driver ran retries only after a balanced attempt, and discarded this one.

**Fix:** The driver runs every retry that widens a range. The central solver knows no ranges, so the problem is the same, and the retry's schedule must meet all bounds. The market is unchanged.

**Test:** `test_solve_that_a_bid_range_makes_infeasible_is_published_by_its_retry` in `tests/oracle/test_differential.py`.
