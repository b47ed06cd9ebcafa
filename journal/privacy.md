# Privacy of costs

## Problem
Validators read every bid, and competing sites run them. A bid `x` for reference `z`, step `d` and price `p` gives
the site's marginal value exactly: `p - (z - x) / d`. The question was how much of the cost parameters that gives
away, and whether any defence fits into the 0.02% of cost gap that the exchange algorithm leaves of the 0.1% target.

## The attack
`benchmarks/privacy/inference.py` looks for two consecutive bids with different power and equal marginal value,
which is a linear piece of the cost, and takes the most frequent slope. Its only prior is that curtailment costs
more than 0.25 per kWh. It misses the fifth of the loads whose cost is quadratic, so it is a lower bound.

Generated winter district, 400 sites, 4 solves. Shares of estimates within 1% / 5% / 30% of the truth:

| Defence | 90 curtailment costs | ... import limit x 0.8 | Tariffs | Rounds |
| --- | --- | --- | --- | --- |
| None | 14 / 14 / 17 | 33 / 33 / 39 | 67 / 67 / 67 | 110; 97 at x 0.8 |
| All costs, a private factor within 5% | 1 / 12 / 14 | | 67 / 67 / 67 | 115 |
| ... one factor per time of day | 4 / 14 / 17 | | 15 / 68 / 68 | 101 |
| Demand costs (curtailment and comfort), 2% | | 20 / 33 / 39 | | 96 at x 0.8 |
| Demand costs, 5% | 1 / 12 / 14 | | 67 / 67 / 67 | 104 |
| Demand costs, 10% | | 2 / 20 / 42 | | 97 at x 0.8 |
| Demand costs, 25% | | 1 / 3 / 39 | | 111 at x 0.8 |
| The default: demand costs, 5%, one factor per site | | 8 / 36 / 41 | | 96 at x 0.8 |

- The second row's tariff is unchanged because that run's one factor for the grid fell within 1% of 1. A mask
  hides a cost only as far as the operator does not know the draw.
- Published prices alone give 56% of the tariffs within 1%, so masking a tariff hides little from anyone.
- Four hours (19 solves) revealed no more curtailment costs than four solves did; scarcity does. Rounds were 376
  without the default and 367 with it.
- A mask does not change which costs are found, only how exactly.

## What each defence costs
The added gap is the true cost of the central optimum under masked costs, against the true optimum, so it has none
of the exchange algorithm's noise. A site's loss is that of its masked best response at the published prices, per
its payments. Largest gap / largest loss, in percent; 6 districts x 8 draws at 12 sites, 1 x 2 at 400:

| Defence | 12 sites | ... import x 0.8 | 400 sites | ... import x 0.8 |
| --- | --- | --- | --- | --- |
| All costs, 1% | 0.023 / 0.14 | 0.052 / 0.81 | 0.0005 / 0.10 | 0.0004 / 0.03 |
| All costs, 5% | 0.069 / 0.98 | 0.63 / 0.81 | 0.035 / 1.9 | 0.11 / 2.5 |
| ... per time of day | 0.12 / 0.35 | 0.67 / 5.6 | 0.087 / 2.8 | 0.17 / 2.5 |
| Demand costs, 2% | 0 / 0 | 0.0016 / 0.007 | 0 / 0.002 | 0 / 0.003 |
| Demand costs, 5% | 0 / 0 | 0.010 / 0.04 | 0.0008 / 0.31 | 0.0004 / 0.19 |
| Demand costs, 10% | 0 / 0 | 0.038 / 0.67 | 0.0062 / 0.31 | 0.0024 / 0.69 |
| Demand costs, 25% | 0.002 / 0 | 0.24 / 1.0 | 0.0097 / 1.5 | 0.036 / 1.7 |
| Demand costs rounded to a public grid, 10% | 0 / 0 | 0.032 / 0.08 | 0.018 / 0.31 | 0.0047 / 0.19 |

Fuel costs and tariffs are marginal all day, so even 1% on them is too dear in a small district. Rounding needs no
secret, but at 400 sites its gap was 2 to 3 times that of a private factor.

## Wrong guesses
- On an ordinary day the 12-site districts never curtail, so 25% on demand costs looked free. Only the cut import
  limit showed its cost.
- 5% then passed on 24 generated districts of 12 sites (0.0098%), and looked safe at any size. Other draws reached
  0.026%. A district of a grid at 0.2 per kWh and one load that curtails at 0.205 lost 1.25%: the mask flips the
  only decision that there is.

## Reasoned through, not built
| Defence | Why not |
| --- | --- |
| Fresh noise in each round | The bids no longer fit one convex cost, so the poisoning check rejects them |
| A fresh factor in each solve | It costs as much as a persistent one, and 100 solves average it to a tenth |
| Masking a cost only while prices are far below it | A cold start or an outage reveals it once, which is enough |
| Secure aggregation | It hides every bid, but validators could then check neither bounds nor convexity without proofs for 192 values per site and round |

## Decision
One private factor within 5% on a site's demand costs, on by default from 100 sites on. With it the largest gap was
0.004% (3 districts of 100 sites and 3 of 400, normal and with cheap curtailment; with the cut limit, the three of
100 and one of 400, since that limit made one of the others infeasible). It is a weak defence: 5% is precise enough for most
uses that a competitor has. Of these options, only secure aggregation would keep the costs from the operators.

The tables above predate the shorter warm solves. With those, 49 solves in four runs took 448 rounds without the
default and 442 with it, and the attack found as much as before. In six solves on real processes, the largest total
gap was 0.023% without it and 0.020% with it, though that run took 70 rounds against 64.

## A larger gap at 400 sites
Two 200-round runs of one generated district had gaps of 0.0005% and 0.036%, and differed only in their keys. One factory there can curtail 877 kW at
0.4117 per kWh, against a peak price of 0.4119. In one process, its cold solve has a gap of 0.009% without masks, 0.010% with every factor at 0.95,
0.026% with every factor at 1.05, and 0.009 to 0.030% over six random draws. So the two draws of one district above understated the mask's
cost tenfold. The loss is at most the mask's 5% of the curtailment that it prevents or causes, so it reaches 0.1% only if curtailment worth 2% of
the district's cost lies within 5% of the price. The mask stays on.

## The figures for release 0.1.0

| Estimated within 1% / 5% of the truth | Without the mask | With it |
| --- | --- | --- |
| 90 curtailment costs, after 4 hours | 14% / 14% | 1% / 14% |
| ... after 6 solves with the import limit cut by a fifth | 38% / 38% | 7% / 38% |
| The grid's import tariff, by interval, after 4 hours | 71% / 71% | 71% / 71% |
| ... by any member, from published prices alone | 57% / 69% | 58% / 69% |

| District | Largest added cost gap | Largest loss of a site, per its payments |
| --- | --- | --- |
| 400 sites | 0.003% | 0.19% |
| 100 sites | 0.004% | 0.13% |
| 12 sites, if the mask is turned on | 0.026% | 0.32% |
| 400 sites, of which one can curtail 880 kW at almost the peak price (`benchmarks.resolve --seed 271 --season summer`) | 0.036% | Not measured |
| 2 sites with a curtailment cost 2.5% above the tariff, if it is turned on | 1.25% | 1.2% |

Each of the first three rows is the worst of a normal day, a cut import limit, and cheap curtailment:
`python -m benchmarks.privacy cost SCENARIO... --defence default`, also with `--import-factor 0.8` and with
`--curtailment-factor 0.25`. The last row is the scenario `benchmarks/privacy/two_sites` with `--draws 20`.
