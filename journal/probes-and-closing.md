# Probes, and a closing that keeps the prices

## Problem
Of 5,040 solves of random districts, 325 had a price more than 5% off, 42 lost over 0.2% of opportunity, and 4 missed the cost.
[solve-phases.md](solve-phases.md) had found that a tighter target doubles the rounds, so the core had to get better.

The misses of 806 cached solves were traced first. They had five causes.

| Cause | What the trace showed |
| --- | --- |
| A site passes its cost with a tiny step | A curtailable load that had been rigid for ten rounds had a weight of 2^-12. The price went from 0.31 to 0.56 and back before that load had moved 10 kW. |
| Closing blurs the prices | It shrank all steps for six rounds, so a price swung by the imbalance over almost nothing. Below about 100 W of residual, the allowance for rounding also turned the test off. |
| The search ends by chance | The floor allowed 0.015 per kWh, which is 30% of a heat price, and one lucky round sufficed. |
| A peak charge | On a connection of ten times the district's draw, a mean excess of 0.00001 per kWh over the grid's marginal costs loses 0.2%. |
| A shortage within the tolerance | 2.6 kW at 64 per kWh hid behind other sites' movement in the same interval. |

The oracle's test of a price was checked too, and kept: it accepts any price that is optimal for a target within the balance tolerance. It can be
too strict, since it finds the nearest such prices in the 1-norm and judges the largest entry, but no traced miss came from that.

## Method
A floating-point copy of the solve, with active sets, ran the real local solvers on cached problems. Structure was chosen by hand on 750 solves of 12 to
160 sites and 56 of 400. An evolution strategy then moved about 50 constants in 27,000 pairs of solves of 260 other districts. Its objective was the rounds,
with a full one counting 2.5 times in a large district, plus a penalty for misses. Terms that it drove to 0 were removed. The copy is not committed. With
56 solves, a count of misses varies by about 3.

## Probes
ADMM uses one step for two things: how far a site moves at a price difference, and how far the price moves at an imbalance. A rigid site should have a small
step for the second, and a large one for the first. So the request's step and the step in the price update are now separate. The table has the geometric
mean of the largest price error after 4 and 12 rounds of search, and the solves still over 5%, in small districts.

| Rule | Round 4 | Round 12 | Misses |
| --- | --- | --- | --- |
| One step | 5.7% | 1.8% | 17 |
| ... with weights that change by 8 instead of 4 | 5.8% | 1.9% | 18 |
| ... with 4 times the maximum weight | 5.2% | 1.5% | 18 |
| Large requested steps everywhere | 4.1% | 1.2% | 10, but 400 sites diverge |
| ... and weights that jump to the measured slope | 3.9% | 1.1% | 6 |

The last row still failed on one district of 400 sites, which ran into the limit of 160 steps. Batteries passed power back and forth between intervals, which
looked like a slope and kept their weights high, so the common price of 13 intervals crept by 0.3% a round. Only a site that did not move at all is probed now.
The jump has to follow the slope: a jump to the probe's own step left a fifth more rounds and misses.

## Closing
A request of `x + D (g + price)` makes a site answer `x` again, whatever its cost. With that anchor the sites stop sliding at once, so the steps need not
shrink round by round, and the weights soon single out the sites that take their share.

| Closing, 400 sites | Rounds of closing | Worst cost gap |
| --- | --- | --- |
| Steps shrink by 5/8 a round | 6.2 | 0.018% |
| Anchored, at 1/4 of the steps | 5.2 | 0.036% |
| Anchored, at 1/32 | 3.9 | 0.040% |
| Small steps without the anchor | 36 | 15% |
| Anchored at 1/8, after the new search | 3.3 | 0.015% |

The earlier attempts to cancel cost differences kept closing's prices, and so doubled the price error. The strategy drove the weight of closing's prices in
the published ones to 0. It also widened the limit for reopening from 8 to over 32 times the target: most reopenings were noise, and cost 15 rounds each. The limit
remains for a small shortage that the search missed. Restoring the search's prices on reopening was worse than going on from closing's (61 against 37 misses).

The first version stalled at 4,000 sites, where 10 kW is a hundred-thousandth of the draw. No site moves in an interval that balances, so its weights fell as if all
were rigid, and one cold solve took 161 rounds. Closing no longer lowers a weight for that, halves its step scale in each step (15.2 warm rounds instead of 17.3; a
fixed 1/64 took 26.1), and leaves the search's weights to the next solve.

A late site gets 1/16 of its step in closing, and is assumed to stay, so the punctual ones balance without it. Assuming that it follows its request, as the search
does, let a site that withholds its closing bids stretch a solve to 197 rounds. An overdue solve still shrinks its steps, since its search may be far from done.

One lost bid does not make a site late. When it did, 20% of lost bids took solves of 400 sites to 25 rounds in the mean instead of 15.5, since the pushes went to rigid
sites and reopened the search. Raising the limit for reopening 8 times instead cost up to 0.37%, which a leader could have chosen; it is doubled.

## The size of the active set
At 4,000 sites, 146 active sites took 13.3 warm rounds, 292 took 13.7, and 584 took 14.9, on four districts. A few sites close faster than many, since fewer batteries
pass the imbalance on. So the set grows with the square root of the site count, plus 2.3% of it. Narrowing the set again after closing's first round was built, and cut
closing from 8.2 to 6.0 rounds on two districts; the smaller set does the same with less code, so it was not committed. Probes had to shrink with the district too: at
1/8 of all steps, a flat cold solve of 4,000 sites took 164 rounds, and at 1/128 it took 40. In a congested feeder's pool they are 1/4. One district of 4,000 sites with 40 such
feeders took 55 and 87 rounds before that and before its feeders got more members in the set, and 19 and 19 after.

## Smaller rules
- **A dominant supplier caps the prices**, and its distance counts in the error. The worst lost opportunity of the cached solves fell from 10% to 0.3%. A cap that was
  only limited, and not counted, left 29%. It is limited to twice a price's target, so a false marginal cost steers no more than that.
- **An imbalance is negligible if it is worth little even at the maximum price.** That replaced the test for movement. Without the older test of its value at the
  actual prices, over 1% of the solves missed the cost.
- **The prices to publish move only in steps**, and a late site's weights too. With every bid four rounds late, answers to nearly the same request looked rigid, and
  the search stalled at four times its target.
- **A congested feeder is a pool** in the choice of the active set, which at first took only its most flexible sites. It takes all again; see the last table.

## Result
The study of `docs/performance.md`, on fresh seeds each time, went from 325 to 30 price misses, from 42 to 7 of the lost opportunity, and from 4 to 5 of the cost. The worst
cases did not shrink: a price 64% off and 11% of lost opportunity, both after over 120 rounds. Two apparent cost misses of an earlier run were the oracle's: in the one that was
rerun the exact program is infeasible, and Clarabel had accepted a diverged point. Such a point is now refused.

The rows below are `python -m benchmarks.rounds` or `benchmarks.feeders`, before and at 449934c. Rounds are the mean/median/maximum of warm solves.

| Districts | Rounds before | After | Full rounds before, after | Price misses before, after |
| --- | --- | --- | --- | --- |
| 8 of 400 sites, half of them flat, 96 solves | 12.6/11/47 | 11.3/7/46 | 3.1, 2.8 | 17, 0 |
| 4 of 400, with 10% of the sites and the energy centres late | 39.1/36/69 | 21.5/19/42 | 22.5, 2.3 | |
| ... with 20% of the bids lost | 17.4/16/36 | 18.2/12/104 | 5.8, 3.3 | |
| 4 of 400 without feeder limits | 12.1, at most 28 | 8.4, at most 15 | | |
| ... with a fifth of the feeders binding | 12.8, at most 29 | 11.5, at most 27 | | |
| 4 of 4,000, other seeds before and after | 16.1/16/30 | 13.0/10/27 | 3.2, 2.8 | |

At 4,000 sites the central solver did not finish in 15 minutes. By the sites' own best responses, those 20 solves lost at most 0.018% of opportunity, which also bounds
their cost gap. Their prices were not checked. Before the last tightening of the target, nine warm solves of 16,000 sites took 6 to 23 rounds, and cold ones 34 to 43.

## What gained nothing
| Option | Result |
| --- | --- |
| Momentum for a price that drifts with its neighbours' imbalance | Driven to 0. |
| Counting only the movement that remains after a moving average over five intervals, to recognize storage | Driven to 0. |
| Letting the standing sites respond by their steps in active rounds | No gradient. |
| Leaving the standing sites out of the price for a full round | 12.3 rounds instead of 10.1, and at most 43 instead of 25. |
| Lowering all weights where an imbalance persists | 11.5 rounds instead of 10.1. |
| Starting a drift solve with a low weight for the grid, or with the shift shared out | 3 fewer misses in 56 for 0.8 more rounds; within the noise. |

Anderson acceleration and a low-rank metric were not built. The traces show sites changing their faces in nearly every round of the search, so a linear
model from the history has little to fit.

## Open
The tail is a price that must cross a nearly vertical part of the supply curve, in intervals that batteries tie together: 40 kW decide between 0.18 and 0.32.
The batteries' weights must fall by nine octaves first, at about one a round, so such a solve takes 25 rounds. A metric with one term per battery and run of
tied intervals would remove that, but changes the sites' local problem. A peak charge has the mirrored fault, and causes the largest remaining price errors.

Feeder limits now add a third to the rounds, since each congested feeder's prices must meet the tighter target. Lost bids can still make closing reopen several times.
Sites that have missed a full round stay in the active set until the next one. Solves with a price near 0.01 can run into the limit of 160 steps, and then have the worst prices.

Taking only a congested feeder's most flexible sites looked free in `benchmarks.feeders`, which has no meters, margins or corrections. It is not free with them. In one run each of
`benchmarks.resolve --sites 4000 --validators 1 --solves 5 --seed 64 --feeder-limits`, the five re-solves took these rounds.

| Rules | Rounds |
| --- | --- |
| Before this work | 36, 19, 32, 19, 17 |
| With the most flexible members (449934c) | 59, 15, 73, 50, 12 |
| With all members of congested feeders | 55, 9, 16, 10, 11 |
