# A shortage within the tolerance keeps the ordinary price

**Found by:** `tests.oracle.differential`, with seed 61264.

**Symptom:** A boiler was at its limit, and 741 W of heat were missing in one interval, with a tolerance of 10 kW. The roll was published after two rounds, at a price of 0.07. Shedding that load costs 67 per kWh, so the plan was 0.125% cheaper
than the exact optimum, and the comparison allows 0.1%. The schedule balances within the tolerance, and its prices are optimal for a target within it.

**Cause:** Closing may leave an imbalance that is worth 1/300 of the traded value at the maximum price. That can be more than 0.1% of the cost.

**Attempt:** With 1/2,400 in a strict solve, this roll took 29 rounds and met the bounds. But six tests failed. In three of them, sites that withhold their closing bids prolonged a solve to between 104 and 135 rounds, where under 100 are allowed.
That is worse than the bug, so it was undone.

**Test:** `test_small_shortage_that_is_costly_to_remove_is_not_left_as_free_energy` in `tests/oracle/test_differential.py`.

**Closed:** With the [certificate](../certificate.md), a search does not end at an imbalance against which no site moves.
