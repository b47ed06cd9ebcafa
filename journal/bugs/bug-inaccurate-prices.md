# Honest solves published wrong prices

**Found by:** the project's own records ([probes-and-closing.md](../probes-and-closing.md)).

**Symptom:** `tests.oracle.differential` exited 1. Of the seeds 1 to 259, the 195 districts with at most 40 sites missed a bound in 22 of 2,340 solves, with prices up to 13% off.

| Cause | Example | Fix |
| --- | --- | --- |
| The search ended with a large imbalance, because the steps predicted movement that no site had left. Closing then found the real cost, and kept the old price. | 25 kW were missing after round 1, and 0.20 was published for 0.23. | A *strict* search also needs an imbalance within a quarter of the tolerance, or 1/4,096 of the traded volume. |
| The target was too wide for intervals that storage ties together, and grew by 3% a step from step 40 on. | 0.43 for 0.40 | A strict search has half of the target. It may take 360 steps, within a quarter of the solve's time. |
| The steps fell until one watt of rounding moved the price, and the allowance for rounding then hid any error. | 38 W were allowed with steps of 1,700 W per unit of price. | The steps have a floor, and the allowance is smaller, wherever a site moves. |
| Each failed closing halved the steps, so the estimate lagged, and after two any imbalance within the tolerance was published. | 7 kW of free energy in a district of 600 kW | Only a closing that lacks bids, or is no longer strict, halves them. Otherwise the imbalance must be cheap. |
| After step 48 the weights adapted in fewer and fewer steps, while the minimum weight fell in each. Long searches then diverged. | An imbalance of 11 kW grew to 2 MW. | They adapt in every step. |
| A dominant supplier's cap was averaged too, so the estimate lagged above its cost. | 0.1207 for 0.12 lost 0.375% of opportunity. | The cap follows the averaging. |

The last example appeared after the changes to lateness and price resets, but its solve has no reset and no late site. It only starts from another plan.

**Attempts:** These ran on the 14 hardest districts, in 168 solves. Each row adds to the one above.

| Rules | Solves that miss a bound |
| --- | --- |
| The imbalance within the tolerance, more steps, and no halving | 11 |
| The floor of the steps, and the smaller allowance | 3 |
| A cheap imbalance, within half of the tolerance | 1 |
| Half of the target, and a quarter of the tolerance | 0 |

Restoring the search's weights after a failed closing, a floor four times as high, and reopening at a third of the error gained nothing. The smaller allowance in every interval let
a few watts move the price of a rigid district. A fixed limit on the imbalance kept some searches open for 300 rounds, so it doubles every 16 steps from step 40 on. A strict correction
took 62 rounds, while its limit was exceeded, so corrections are not strict.

Of 1,800 solves of 150 fresh districts (seeds 3001 to 3150), one then missed a bound, and 2 of the 168 hardest did.

| Seed | Cause | Fix |
| --- | --- | --- |
| 3099, 0.37% of opportunity | A price of -76.2 for a cost of -75.9 was within the target, which was relative to that price. | Only a small part of a price beyond 1 widens the target. |
| 175, a price 45% off, and 67 | The weights followed each round's movement, which sustained a cycle until the solve was overdue. | From step 48 on, they change by an eighth as much. The strict target then holds for 160 steps instead of 40. |

The attempts on the 24 solves of the seeds 67 and 175:

| From step 48 on | Rounds | Misses |
| --- | --- | --- |
| No change | 4,259 | 2 |
| No relaxation | 5,149 | 5 |
| A restart from the mean of the last 16 or 32 rounds | 2,672 or 2,860 | 0 |
| Weights that change by a quarter as much | 2,153 | 0 |
| ... and that restart | 2,049 | 1 |

With a quarter, 1 of 960 solves of 80 fresh districts missed a bound (seed 5056), and holding the strict target made the search cycle there. On the 72 solves of six hard districts, the worst was at 94% of
a bound with a quarter and then a sixteenth, and at 50% with an eighth and the held target.

With an eighth of a scarcity price in the target, 1 of 1,800 solves of 150 fresh districts of up to 400 sites missed a bound (seed 6139): 2% of opportunity, where storage tied 12 intervals at a price of -40.
With 1/32 it meets the bounds. With 1/64 it missed the cost by 0.17%, so that is partly chance.

**Result:** Of 1,200 solves of 100 further districts of up to 40 sites, one missed a bound. Eight warm solves of 400 sites took 25 rounds in the mean, and 34 before.

That one (seed 7017) was the comparison's error. About 25 intervals shared a peak charge, and their prices summed to 0.15% more than an optimum allows. The central solver may take that difference from any of them,
and took nearly all from one, which then seemed 6.9% off. `measure_price_error` now also asks for optimal prices that share such a difference. They are still the exact prices of a target within the tolerance, and the bound is unchanged.

**Cost:** More rounds; see [the measurements](../../docs/performance.md#accuracy). A correction waits for an open solve, so it can begin later.

**Test:** `tests/oracle/test_differential.py`, `test_search_does_not_end_at_inaccurate_prices`. Seed 3099 is in `test_scarcity_price_is_accurate_enough_for_the_site_that_sets_it`, and seed 7017 in `test_every_price_of_a_drift_solve_is_accurate`.
