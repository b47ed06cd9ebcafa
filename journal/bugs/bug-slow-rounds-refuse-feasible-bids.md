# With slow rounds, a feasible solve can refuse a bid or drop its shift

**Found by** the differential with `--round-ms 1000` and `1200`, in 3 of 330 solves (seeds 580004 and 590012). Two such solves in the first 150 also failed before the [price limit was raised](bug-high-price-taken-for-infeasibility.md).

**Cause.** The search deadline comes while a price is still climbing to a costly device. Balancing then shrinks the steps faster than the price rises, and ends as `unconverged`.
The releases and the containment treat that like a proof of infeasibility.

**Not fixed.** One attempt deferred the plan and resumed the search, but only in place of a final failure. It changed nothing, since these solves go on to a release or a retry.
Resuming before those too is untried. It would leave a retry against a false bid about 10 s less.

**Test.** `tests/oracle/test_slow_rounds.py`, which is expected to fail.
