# A cold solve leaves slightly more to gain than the bound (open)

**Found by:** `tests.oracle.differential`, with seed 81041. It was the only miss in 1,200 solves of the fresh seeds 81001 to 81100.

**Symptom:** The first solve of 12 sites was published after 110 rounds. Its cost was within 0.021% of the optimum and its prices within
0.9%, but the sites could gain 0.22% by leaving their rows, where the comparison allows 0.2%.

**Cause:** Not traced. It showed after the rules of this release were final, so no fix was tried.

**Test:** `test_cold_solve_leaves_no_gain_beyond_the_bound` in `tests/oracle/test_differential.py`.

**Closed:** The [certificate](../certificate.md) bounds the sites' gains themselves.
