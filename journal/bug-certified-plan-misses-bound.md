# About one certified plan in 500 misses a bound

**Found by:** `python -m tests.oracle.differential --first-seed 190001 --districts 200 --max-sites 40`.

**Symptom:** Five of its 2,400 solves miss a check. The last column is the same solve before the changes of [fewer-rounds.md](fewer-rounds.md).

| District and solve | Miss | Before |
| --- | --- | --- |
| 190196, 6 | One price is 15% off. | The district missed three checks. |
| 190107, 4 | One price is 7% off. | The district missed a price too. |
| 190158, 10 | One price is 5.5% off. | No miss |
| 190178, 0 | The cost is 0.13% too high. | The same check failed. |
| 190170, 5 | A shift is dropped early, although the oracle finds its price below the threshold. | No miss |

**Cause:** None of them has been traced. The certificate shows that the prices are exact for costs within 1/64, which bounds no price that is a difference of larger ones. It bounds the regrets by the traded value, which can exceed the cost.
The early proof of scarcity is exact only without stores. A dropped shift is carried to the next solve, so that case loses no energy.

**Options:** Applying the early proof only in paced solves would remove the last row, for about 13 more rounds in each solve that drops a shift. Every limit of test 3 that was tried trades misses against the 99th percentile of the rounds.

**Test:** `tests/oracle/test_differential.py`, `test_certified_plan_meets_every_bound`, which is expected to fail.
