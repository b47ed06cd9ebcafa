# A certified price can still be 5% to 8% off

**Found by** `tests.oracle.differential --max-sites 40`, in two of several thousand solves from fresh seeds. Commit ef5ae49b has both.

| District and solve | Fault | Miss |
| --- | --- | --- |
| 5300118, 10 | None | One price is 0.0002 instead of 0.0051, which is 8.2% of the floor of 0.06. The cost is exact. |
| 5300127, 4 | `restarting` | A price is 5.3% from the optimum in which the stopped sites answer. It is within 0.9% of that with their last bids. This one was not traced. |

**Cause of the first.** The search ends after 15 rounds, before the [test of swings](bug-certified-plan-misses-bound.md) begins. Two sites are still moving against each other in that interval, 4.2 and 2.6 kW from their optima.
Their marginal values differ by 0.0003, and test 1 allows 0.0009. Presumably the price jumps once one of them reaches a bound, which no bid has shown yet.

**Not attempted.** A lower limit in test 1 would cost rounds in every solve, and leave the same case at a smaller difference.

**Test.** `test_search_does_not_end_while_two_sites_slide_against_each_other` in `tests/oracle/test_differential.py` is expected to fail.
