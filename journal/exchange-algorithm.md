# The exchange algorithm

The rules for closing and for infeasibility on this page are those of 0.1.0. [solve-phases.md](solve-phases.md) replaced them.

## Problem
Rounds are sequential, so a re-solve takes rounds x round latency. A schedule must balance within 10 kW in
all 192 entries and cost within 0.1% of the central optimum. Costs are mostly linear, which is the slow case
for ADMM: in each interval one device is marginal, and all others do not respond to the price at all.

## Prototype results
These figures come from an in-process prototype that preceded this code, on generated 400-site districts.
Rounds are median/maximum. Rows marked * rest on 6 districts, the others on 12.

| Scheme | Cold | Roll | Drift |
| --- | --- | --- | --- |
| Uniform average, best of three fixed rho* | >600 | >600 | >600 |
| Each site's share weighted by its bounds' width* | 138/204 | 161/252 | 38/96 |
| ... with residual balancing or per-interval rho* | >300 | >300 | >300 |
| ... with restarted Halpern* | 116/203 | 69/>300 | 24/137 |
| ... with Anderson and over-relaxation* (over 200 with 20% of sites missing) | 122/156 | 49/143 | 19/37 |
| Adaptive weights, no closing phase | 94/217 | 60/129 | 38/112 |
| Adaptive weights, closing with decay 3/4 (1 of 94 solves missed the cost, at 0.36%) | 48/69 | 22/46 | 16/29 |
| Adaptive weights, closing with decay 7/8 (all 94 within 0.054%) | 57/77 | 28/45 | 24/35 |

The last row is the first version of `market/admm/exchange.py`, which the tag `baseline` has as `exchange.py`.

## Result
The integer code with the real planners (`benchmarks/rounds.py`), on districts not used for tuning. Rounds are
median/maximum. The change is commit cab7450.

| Districts | Version | Cold | Roll and drift | Outage | Worst gap |
| --- | --- | --- | --- | --- | --- |
| 4 generated, 400 sites, 48 solves | `baseline` | 54/56 | 20/33 | 48/49 | not measured |
| | now | 30/33 | 9/17 | 30/32 | 0.020% |
| winter-400 and summer-400 (another generator), 22 solves | `baseline` | 59/60 | 22/35 | | not measured |
| | now | 32/34 | 10/16 | | 0.021% |
| 48 generated, 12 to 24 sites, 672 solves | now | 31/44 | 6/24 | 28/43 | 0.064% |
| 4 generated, 40 sites, 99 solves in a row each | now* | 30/31 | 6/31 | | 0.045% |

(*) Before the limit on a late answer's pull. The gap does not accumulate over 70 rolls. The two reference
districts were used once to choose between four designs, but not to tune constants.

## How the options were compared
A floating-point model with the real local solver and cached central optima, on 8 generated 100-site districts
with the tolerance scaled to 2.5 kW, 14 solves each. It needs more rounds than the table above, probably because
its sites start each solve from the central optimum's states, not from their own last plan. Its gap is relative to
an estimate of the cost terms. The price error is the mean distance from the optimum's multipliers, per kWh.

Each row removes one change from the final design. Rounds are means.

| Without | Cold | Roll | Drift | Outage | Worst warm gap | Price error |
| --- | --- | --- | --- | --- | --- | --- |
| (nothing) | 32.5 | 12.5 | 14.5 | 29.4 | 0.049% | 0.0007 |
| Closing decay 5/8 (7/8 instead) | 44.0 | 19.1 | 22.2 | 38.9 | 0.023% | 0.0003 |
| Weights from the site's own change in power and marginal cost | 65.6 | 17.8 | 20.5 | 51.8 | 0.068% | 0.0008 |
| The new last interval starting from the old last one | 32.5 | 15.3 | 14.5 | 29.6 | 0.050% | 0.0007 |
| The price as the mean marginal cost under the new steps | 36.1 | 13.4 | 15.8 | 32.4 | 0.037% | 0.0006 |
| Over-relaxation by 1/2 before closing | 34.9 | 12.5 | 14.2 | 32.1 | 0.043% | 0.0007 |
| Shares that sum to 5/4 of the imbalance | 33.1 | 13.2 | 14.5 | 30.4 | 0.048% | 0.0007 |
| Faster, wider weights (gain 3, memory 1/2, maximum 4 instead) | 36.9 | 11.5 | 12.8 | 32.6 | 0.048% | 0.0007 |
| Limiting the warm weights | 32.5 | 12.6 | 13.8 | 30.3 | 0.049% | 0.0007 |
| Closing on the predicted saving (the prototype's test instead) | 30.1 | 11.6 | 11.3 | 28.1 | **0.190%** | 0.0010 |
| The imbalance term in that test | 32.4 | 12.5 | 12.1 | 28.6 | 0.061% | 0.0010 |
| Publishing, and starting from, the mean price of closing | 32.5 | 13.5 | 14.8 | 29.3 | 0.049% | **0.0017** |

The faster weights pay in cold solves and outages, which set the tail, and cost a round elsewhere. Limiting the
warm weights is within the noise.

## What the traces showed
- **In closing, the imbalance falls at exactly the rate of the steps.** Sites still slide along flat faces of
  their costs, by their step times their cost difference, and every change of a weight or an active set turns
  some of that into imbalance. So the decay sets the length of closing, and all else only makes a fast decay
  safe. Decay 1/2 saved another 1.5 rounds and doubled the price error; 0.45 under the prototype's closing
  test missed the cost, at 0.118%.
- **The prototype's closing test weights the cost difference by power, not by freedom to move.** It fires while
  a large store is still far from its optimum. The sum of step x difference^2 is the next round's saving, and
  with it the worst gap fell from 0.188% to 0.044% for the same warm rounds.
- **In a 12-site district the tolerance itself broke the cost target**: 10 kW in every interval was worth
  0.100%. Refining until the imbalance's value is negligible cost up to 2 rounds in the median, and the worst
  gap of those districts fell to 0.029%.
- **A real shortage raised the price linearly**, by 0.4 a round, so winter-400 without its CHP failed only in
  round 73. With steps that shrink above 1 per kWh it fails in round 27. Forcing closing at a high price would
  also do that, but would spoil the cost of a feasible emergency.

## What failed
Each was compared with the design of its time, on 56 solves.

| Option | Result |
| --- | --- |
| Newton gain 1 / (the responsive share of the steps), capped at 2 / at 4 | 10-18% more warm rounds / diverges, gap 11%. The share changes faster than it can be measured. |
| Weights from the site's own response alone, with the prototype's closing | No warm gain (24.0 against 23.6 rounds). I expected this to be the main gain; it pays only with fast decay. |
| Minimum weight 1/256; maximum weight 16 | 8-12% more rounds; 16-25% more. |
| A level per interval that falls while its imbalance stagnates | Gap 0.51%. |
| Slower decay for balanced intervals; smoothing weights over neighbouring intervals | No gain. |
| Cancelling each site's cost difference in closing by a private price offset | 1-3 rounds fewer, for 1.5 times the gap and up to 2.5 times the price error. Faster decay does the same more simply. |
| A separate gain for the price's integral term; a gain that grows while the imbalance keeps its sign | Within a round on 100 sites. Combined with the offset, twice the rounds on the reference districts. |
| Frozen weights during closing | 2 more rounds per roll. |
| Moving the last 4 intervals' prices and weights with the horizon | No gain over moving only the last. |
| An evolution strategy over 18 constants, about 30 generations | It suggested gain 4, memory 1/4 and decay 5/8. Its exact optimum was no better than the rounded constants. |

The prototype found that averaging prices does not help. That holds for decay 7/8 only. Anderson acceleration
was not tried again: it failed in the prototype with missing sites, and a 9-round solve leaves it no history.

## Shortages
The known fault was a gap of 0.38% where curtailment at 500 to 1,000 per kWh sets the price, and I expected a
stopping rule to fix it. Districts in which only a small share of the load is curtailed were far worse: **the
published cost was up to 91% above the optimum**. A shortage of 20 kW against steps of 500 kW per unit raises a
price by 4% a round. So closing was forced in round 60 at a price of 2 instead of 100, and closing's small steps then
froze the batteries where they were.

The sets below replay cached problems against an optimum of the planners' own programs, which matched the independent
oracle on the cold solves compared. On one district of 30 sites that optimum was wrong, by 0.18%, and it was dropped.

| Set | Before: solves over 0.1%, worst gap | After | Cold rounds, mean: before, after |
| --- | --- | --- | --- |
| 20 districts of 2 to 6 sites, curtailment at 5 to 1,000 (tuned on) | 42 of 60, 91% | 0, 0.026% | 61, 37 |
| ... with 20% of the bids lost | 40 of 60, 91% | 0, 0.019% | 70, 43 |
| ... with late sites | 52 of 60, 91% | 1, 0.135% | 83, 80 |
| 11 generated districts of 14 to 30 sites, with a reduced grid limit | 8 of 33, 24% | 0, 0.023% | 46, 36 |
| 60 random districts of 3 to 9 sites (used to choose among four designs) | 47 of 180, 57% | 0, 0.034% | 52, 32 |
| ... warm, when the shortage begins or ends | Not run | 0 of 120, 0.038% | |
| 8 more generated districts of 16 to 60 sites, by the oracle (not tuned on) | Not run | 0 of 32, 0.029% | |
| 8 ordinary districts of 40 sites | 0 of 48, 0.021% | 0, 0.024% | 34, 32 |

The options, on the first set and in the order tried. The first five are from a floating-point model.

| Option | Solves over 0.1%, worst gap |
| --- | --- |
| Halve an interval's minimum weight while its imbalance is constant to 1/16 | 20, 11%, and 2 failed. A battery moves the shortage between intervals, so it is never constant. |
| ... and discount scarcity prices in the traded value, and refine for 24 rounds | 7, 11% |
| ... and lower the minimum whenever the imbalance keeps its sign and half of its size | 0, 0.023% |
| ... but lower the interval's level instead of its minimum weight | 1, 7%, probably because the marginal device's step shrinks too |
| ... or without the steps that shrink as a price grows | 11, 0.76% |
| The third row in integers (097728f) | 0, 0.038%. With lost bids 6 solves failed, as prices overshot to `infeasible_price`. With late ones 8 failed, and the gap reached 16%. |
| ... limiting a price's speed to 1/16 to 1/8 a round, or to half of that | 1, 0.37%; 7, 30%. Round 60 comes first. |
| ... limiting it to 1/4, on the accepted vectors' imbalance, with closing forced in round 160 (e18b00c) | 0, 0.026%, and no failure with lost or late bids |

- The later forced closing alone took the late sites' worst gap from 16% to 0.115%. Its cost: an attacker that keeps a
  shortage open without converging can hold a solve for 160 rounds instead of 60.
- Lowering the minimum during a pause of closing let a missing grid connection drive a price from 0.11 to -2.9, and the lost
  opportunity to 2.3%. e60f3b7 freezes it. The worst case is now 0.54%, against 0.18% before this work. Also freezing it
  during such an absence before closing only moved the outliers to other solves.

## Fewer rounds, second attempt
Six unseen districts of 400 sites took a warm median of 11 rounds and at most 24 before these changes, and the four of
the manual take 10 and at most 16 after them (9 and 17 before). The aim was 15 and 40, so no accuracy was traded for
rounds. Means on the 8 ordinary districts, in the floating-point model; differences under one round are noise.

| Option | Cold | Roll | Drift | Outage | Worst gap |
| --- | --- | --- | --- | --- | --- |
| The design of [exchange-execution.md](exchange-execution.md), with the former weight formula | 32.6 | 10.4 | 11.4 | 25.5 | 0.026% |
| Rows that have never moved take no share of the imbalance | 31.5 | 9.8 | 11.8 | 25.9 | 0.027% |
| Half the warm level | 32.6 | 9.8 | 11.5 | 26.6 | 0.040% |
| Twice the warm level | 32.6 | 11.5 | 12.5 | 27.0 | 0.020% |
| Shares that sum to 3/2 | 33.4 | 10.6 | 13.5 | 27.0 | 0.025% |
| Over-relaxation by 3/4 | 33.0 | 11.0 | 11.8 | 27.5 | 0.034% |
| Closing decay 1/2, which doubled the price error above | 30.9 | 9.3 | 9.8 | 25.0 | 0.027% |

## CPU per round
This section describes cab7450. [exchange-execution.md](exchange-execution.md) continues it.

`benchmarks/execute_block.py`, fastest repeat on a shared machine, both versions in one run: 11.0 ms before and
5.4 ms after for 400 sites, and 187 and 52 ms for 4,000. The target of 3 ms is missed.

- Rows are no longer gathered and scattered, and the convexity history moves on without copies.
- Signed floor division of mixed signs takes 481 us per 67,000 values, and unsigned division 144 us.
- `clip` takes 40 us and `max` 6 us, so limits that rarely bind are tested first.
- The convexity check tries the plain product first. That alone was not enough: rounding by 1 W makes it
  negative for up to 40% of the sites, so the cheap allowance is tried before the exact check.

Shares of what remains: the request tree 27% (SHA-256 of its 0.93 MB alone takes 0.83 ms), admission 29%, the
update 25%, and Python per entry 4%. The array work is about 100 passes of 15-40 us and two divisions, so 3 ms
needs fewer bytes, not better loops. Steps now fit int32, which would make the requests a third smaller.
In this one-process benchmark a site costs 12 us in a district of 100, and 13 to 15 us in one of 400, so
cache-sized blocks have little to gain. Commit b63cf47 introduced them to relieve main memory. In two noisy
alternating runs, the medians were 6.4 and 7.5 ms before it and 7.9 and 7.8 ms after (52-65 and 81-91 ms for
4,000 sites). This benchmark does not show 31 validators competing for one cache.

## Random small districts, end to end
90 districts of 2 to 32 sites, with random devices, sizes, currencies and tolerances, ran four solves each through
`simulate` with 4 validators. Three had a solve above 0.1%.

| District | Gap | Cause |
| --- | --- | --- |
| 32 sites of a few kW | 0.42% | I first suspected the closing rule. But with half a watt of free deviation per row the gap is 0.023%: thermal zones with a violation cost of 500 pay for the rounding. |
| 6 sites of a few kW | 0.13% | Its last solve moves by 0.03% with that half watt, so at least a part is rounding. |
| 7 sites, cold solve of 41 rounds | 0.23% | Closing began too early. |

The third is `tests/market/sliding_stores`. A standby generator sets every price, so only the stores' losses of 0.5% an hour
decide when it runs. The stores slide along that nearly flat cost for 0.11 a round, just under the closing threshold of 0.12, while the
remaining gap is 4.2, or 40 such rounds. I had suspected the traded value, which is five times the cost there. That contributes,
but other misses have a ratio of 0.8 to 2. What they share is their size: of 1,500 such districts in one process, 13 of 4,500
solves were above 0.1%, all among at most 7 sites. (These runs leave half a watt of each row free.) 100 districts of 100 sites stayed within 0.041%,
and 120 of 140 sites, a few of them dominant, within 0.052%. One site that slides can be the whole gap only if there are few.

The options ran on the 32 districts with a solve above 0.05%, three solves each; the last three rows have 3 to 6 districts more.

| Option | Above 0.1% | Worst gap | Mean rounds: cold, roll |
| --- | --- | --- | --- |
| Unchanged | 13 | 0.23% | 33, 11 |
| A fourth of the imbalance's allowed value | 10 | 0.19% | 35, 12 |
| Threshold / 4 | 4 | 0.16% | 43, 15 |
| Threshold / 16 | 3 | 0.16% | 54, 21 |
| Threshold / 64 | 2 | 0.12% | 63, 31 |
| Threshold / min(128 / sites, 16), forced closing in round 120 instead of 60 | 1 | 0.16% | 55, 15 |
| Threshold / min(256 / sites, 64), and forced closing later by that factor, up to round 160 (6f37674) | 0 | 0.035% | 70, 26 |
| **The same with the factor (32 / sites)^2** | 0 | 0.065% | 71, 26 |

The linear factor took the warm solves of generated districts with 12 to 100 sites from a median of 7 rounds and at most 23 to 11 and 76, for
a gap that was 0.03% before. The quadratic one takes 8 and 29, and changes nothing above 22 sites. A stricter threshold for all sizes would have cost the
400-site re-solve about a third more rounds, going by the third row, for no observed miss. The test remains a heuristic: a site's
remaining gap cannot be bounded from its marginal costs without knowing how far it can move.

The same runs showed a second fault. 62 solves reached the optimum and then ran on to round 160. The test counted a saving for
a market to which a site has no connection, since a step of 0 has the shift 0, like the smallest step. That rounds to nothing
below a price of 2 units, which is why no generated district showed it. Three such districts now take 5 to 45 rounds.

With `tests/scenario/random_districts.py`, which was written afterwards, 8 of 596 districts had that fault before the change. One
had a gap of -0.5%: it left a shortage within the balance tolerance before its price had risen. The oracle's fit of a row failed on 4, until it got two more settings to try.
On 300 further seeds the largest gap is 0.082% with the quadratic factor, and 0.078% with the linear one.
