# A long search missed a bound

**Found by:** `tests.oracle.differential`, in 2 of 4,752 solves of the seeds 61109 and up, with at most 40 sites.

**Symptom:** After an outage in seed 61375, a solve of 65 rounds had a price 9.9% off. In seed 61422, one of 258 rounds was 0.11% cheaper than the optimum, where 0.1% is allowed.

**Cause:**

- In seed 61375, a store was the only site that moved in that interval, and the heat price swung between 0.012 and 0.029. The errors of the last five rounds were 549, 376, 199, 130 and 45%.
  So the search ended at a turning point, where [the marginal costs](bug-residual-hides-moving-site.md) also equal the price.
- In seed 61422, the prices were right. Closing left 4 to 142 W of surplus in twelve intervals at a price of -58. Up to 48 W of each counted as rounding, and the rest was compared with the traded value, which at such prices is many times the cost.

**Fix:** After 40 steps, and in the first half of the strict time, a search needs four steps in a row within the ordinary target. At scarcity prices, closing allows less rounding, and half of the value.

**Failed attempt:** With two steps in a row, the price of seed 61375 was still 5.6% off.

**Result:** That price is at most 4.5% off, after 197 rounds. The cost of seed 61422 is 0.067% off, after one more round. Both constants were chosen on these seeds, and too few fresh ones were run to show that such misses are gone.

**Left open at first:** A search that outlasts half of the strict time has neither check. In one process, seed 53037 had a price 26% off with rounds of 300 ms, and seed 61375 one 6.7% off with rounds of 100 ms.
With the checks for all of the strict time, the errors were 0.1% and within the bound, but then [a tiny site can prevent every retry](bug-noisy-site-prevents-range-retry.md).

**Cost:** In 248 solves of the seeds 62000 and up, neither rule alone raised the mean of 36 rounds, and no solve missed a bound.

**Test:** `test_long_search_meets_the_bounds` in `tests/oracle/test_differential.py`. `test_search_with_slow_rounds_meets_the_bounds` has the slow rounds.

**Closed:** The [certificate](../certificate.md) is the only stopping test, and does not depend on time. Both seeds meet the bounds with slow rounds.
