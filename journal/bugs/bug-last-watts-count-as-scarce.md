# A fixed load in the last watts below a limit pays a premium

## Symptom
One site has a fixed load behind a limit of 1,000 kW, and the tariff is 0.2 per kWh. It keeps the limit, so an interval should cost 50. No solve fails.

| Load, kW | Feeder's limit | Grid connection's limit | Feeder's limit, with [the former slack](bug-feeder-slack-misses-cost-bound.md) |
| --- | --- | --- | --- |
| 999.8 | 50 | 50 | 50 |
| 999.9 | 50 | 50 | 97 |
| 999.93 | 97 | 50 | 97 |
| 999.96 | 97 | 50 | 1,250 |
| 999.97 to 1,000 | 97 | 74 | 1,250 |

## Cause
The price overshoots the tariff in round 2, while the grid connection has yet to supply the load. Every site is then at a bound, and test 3 of the [certificate](../certificate.md) takes the remaining watts for rounding.
These are traces of the test's load, 20 W below 4,000 kW.

- **Grid connection's limit.** The price reaches 0.309, at which the grid supplies its limit. The surplus of 20 W is within `MIN_PERSISTENT_IMBALANCE_W`, so round 5 certifies 0.297. The next solves start from that price, and keep it.
- **Feeder's limit.** The load is 180 W above the plan's aim, so the price climbs to 256, and [the slack is released](bug-feeder-slack-sets-price.md) to 25 W. The retry's second round raises the feeder's price from 0.15 to 0.388.
  The load is still 5 W above the aim, which holds that premium, but never raises it to a scarcity price.

The price reset of `solve/price_reset.py` exists for such an overshoot. It skips congested intervals and, unless nothing is traded, cold solves. A warm solve's price has not moved.

## A failed attempt
`MIN_PERSISTENT_IMBALANCE_W` was lowered from 32 to 4, and the slack's release left only the 10 W for rounding. An interval should cost 200.

| Room below 4,000 kW | Grid, before | After | Feeder, before | After |
| --- | --- | --- | --- | --- |
| 40 W | 200 | 200 | 388 | 200 |
| 20 W | 297 | 200 | 388 | 200 |
| 5 W | 297 | 297 | 388 | 388 |
| 0 | 297 | 297 | 388 | 5,000 |

That would pass the test, but only moves the window. A load at a feeder's limit got a scarcity price after 444 rounds, and two tests of [stalled searches](bug-rounding-stalls-search.md) failed. It was removed.

## Options that were not built
| Option | Risk |
| --- | --- |
| Test 3 accepts no imbalance where no site moves | A few watts [stall the search](bug-rounding-stalls-search.md). It would also raise the feeder's price to the maximum. |
| Reset a cold solve's prices too | Its first prices are a guess below the tariff, so the search would overshoot again. |
| Release all of the slack | The rounding of the rows could pass the limit. It does not help at the grid connection. |

## Fix
A reset failed only for lack of a target, and a limit has one: the price without it. That is the parent's price for a feeder, and the tariff for the grid connection.
So a search that would end with a premium returns to that price once, if the sites keep the limit and their flow is still that of the first round (rule 3 of `solve/price_reset.py`). A cost that supports the premium brings it back.
A first solve had no tariff, since that arrives with the first bid, and kept 0.297. It now takes that tariff in. Corrections are left out: with the reset, three of their tests failed, one by a second correction in an interval's last seconds.

With limits of 40, 1,000 and 4,000 kW, and 0, 5, 20, 40, 70 or 150 W of room, the prices after 1, 20 and 95 minutes were 0.200 at the grid connection, and 0.200 to 0.205 behind a feeder.

**What remains.** A converged site stands still like a fixed one, so without the condition on the flow each congested search would run twice. A flexible load beside the fixed one got the tariff with 20 W of room below 1,000 kW.
With 5 W, it gives up a few watts for a feeder's slack, and its value sets the price. `test_flexible_load_within_the_slack_of_a_limit_sets_no_premium` is expected to fail for that.
A load in a feeder's last 25 W raises its premium by up to 0.5% in a solve, which starts no reset.

**Test:** `tests/market_scenarios/test_limits.py`, `test_load_within_the_slack_of_a_limit_pays_no_premium`, with 20 W and no room below 4,000 kW.
