# Closing reported shortages that a large district did not have

**Found by** a run of 40,000 sites, whose cold solve had not ended after 175 rounds. It showed in one process at 4,000 sites.

**Wrong guess.** Late bids had been blamed. They add rounds, but closing failed without them too.

**Causes.** Test 5 fails if closing pays over a quarter of a price's scale for each kWh. The search then had to bring that imbalance within 10 kW, which is a hundred-thousandth of such a district's power.

1. The cost was divided by the interval's imbalance at the end of the search. But stores carried 5 to 15 times that into it, at offsets of only a twelfth of the scale.
2. Closing halved its steps in every round, also while 500 kW remained. So the pushes themselves passed that quarter.

**Fix.** The cost is divided by the net power that closing has moved, if that is more. After a failure, the search needs only a quarter of the imbalance. The steps stay while twice the tolerance already pushes the sites by 1/64 of the scale.

| Cold solve of 4,000 sites | Before | With the divisor and the quarter | And with the steps |
| --- | --- | --- | --- |
| winter:825 | 149 | 64 | |
| winter:47 | 107 | 73 | |
| winter:47, 3% of the bids 1 to 3 rounds late | 106 | 112 | 74 |
| winter:47, 5% late, one full round at the start | | 93 | 54 |
| winter:46, 2% late, likewise | | 123 | 80 |
| winter:825, 2% late, likewise | | Over 130 | 94 |

These are the solves that were traced, one run each, and the first two rows lack the quarter. A last shift of 7 instead of 10 saved only two of the last four.

**Open.** The search itself takes 40 to 85 rounds there, since the heat prices' common level creeps. See [the slowest solves](../stalled-searches.md#what-stands-in-the-way).

**Tests.** `test_shortage_is_hidden_only_if_the_power_that_closing_has_moved_is_costly`, and the last of `tests/market/test_long_searches.py`. No test runs such a solve, which takes 40 s.
