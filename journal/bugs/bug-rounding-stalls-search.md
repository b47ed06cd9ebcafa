# A few watts kept a search going until it was overdue

**Found by** `python -m tests.oracle.differential --first-seed 150001 --districts 12 --max-sites 40 --fault stalling`, and `restarting`. The 99th percentiles were 518 and 508 rounds.

**Causes.** A held row often leaves a price at which every other site is at a bound, with an imbalance of a few watts.

1. A persistent imbalance had lowered the steps to a few watts, and nothing raised them once 1 W was left. That watt gave every site an offset of 0.003, which failed test 1. The responses that move the price rounded to 0, so it stayed.
2. With 7 to 17 W, the price drifted by a constant amount in each round. Test 3 accepts that imbalance where no site moves, but its test of slow swings did not.
3. After a stale bid was discarded, the search solved another problem with weights that were already damped to an eighth.

**Wrong guess.** The active set per round and the on/off stages had been suspected. These districts have neither.

**Fix.** The minimum weight rises again once only rounding remains. The test of slow swings applies where a site moves, or [the imbalance exceeds 32 W](bug-tiny-shortage-is-underpriced.md). A discarded bid restarts the damping.

**Result.** 189 and 154 rounds, with no violation. With only the first and third change, one of 144 solves still took 505. About 40 rounds of each are the grace period.

**Tests.** `tests/market/test_long_searches.py`.
