# With slow rounds, a feasible solve can refuse a bid or drop its shift

**Found by** the differential with `--round-ms 1000` and `1200`, in 3 of 330 solves (seeds 580004 and 590012). Two such solves in the first 150 also failed before the [price limit was raised](bug-high-price-taken-for-infeasibility.md).

**Cause.** The search deadline comes while a price is still climbing to a costly device. Balancing then shrinks the steps faster than the price rises, and ends as `unconverged`.
The releases and the containment treat that like a proof of infeasibility.

**Fix.** Balancing keeps its steps while an imbalance beyond the tolerance falls by less than a quarter in a round, and moves its price by a quarter or more. Smaller steps cannot push harder there, since a round's price change is limited. They shrink again once a device responds, or the price has reached its maximum.
The four solves of seed 590012 that failed at 1,000 and 1,200 ms are now published. An earlier attempt resumed the search in place of a final failure, and changed nothing, since these solves go on to a release or a retry.

**Cost.** A real shortage takes a few more rounds to fail if the deadline comes before its price has reached the maximum. In 120 other solves with rounds of 1,200 ms, the rounds and the certificates were the same as before.

**Test.** `tests/oracle/test_slow_rounds.py`.
