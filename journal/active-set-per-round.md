# An active set for each round

## Problem
A solve of 4,000 sites took 20 to 33 rounds, of which every fourth was full, and one of 40,000 [ran out of search time](where-the-time-goes.md). Below 1,000 sites every round of a search was full.

The traces showed one cause. The set was selected after a full round, at prices that were about to move. Three quarters of the sites move in a full round, and other sites are marginal at each price.
So the three active rounds drove a price to where the asked sites alone would balance, such as from 0.19 to 0.44 where 0.25 was near the optimum. The audit then failed, and the full round pulled the price back.

## Method
Every variant replayed the same recorded problems and warm starts, with the real planners: 56 warm solves of seven districts of 400 sites, and 22 of five districts of 2,000 or 4,000. Three of the twelve are flat.
The time is modelled, as 35 ms a round plus 0.18 ms for each asked site. A mean is reproducible to about 3%, and one flat district can move it by 30%. The rows marked * used an earlier set of 40 solves of 400 sites.

## Each change
The first rows each add to the one before. `n` is the square root of the site count plus a hundredth of it, and at most a sixteenth.

| Rule | 400 sites: mean s, full rounds | 2,000 and 4,000: mean s, full rounds |
| --- | --- | --- |
| The former rules | 1.95, 17.1 | 4.49, 6.1 |
| A new set in each round, of `n` by steps and `4 n / 3` by regrets; a full round after two full rounds' time | 1.63, 6.4 | 3.41, 3.6 |
| `3 n` by regrets | 1.46, 4.2 | 2.94, 2.4 |
| Once only the standing answers fail, the sites that fail test 1 instead of all; a full round after twice its bids | 1.42, 3.0 | 2.98, 2.0 |
| An eighth of the standing steps slows a price, and a step's share counts by its price's speed | 1.24, 2.5 | 2.42, 1.7 |
| ... without the first of those | 1.42 against 1.29 in the prototype | 2.67, 1.9 |
| ... without the second | 1.25, 2.6 | 2.80, 1.9 |
| A smaller `n`, with 1/200 and at most a twentieth; closing by steps alone; no full round for the bids | 1.24, 1.5 | 2.42, 1.8 |
| A full round after as many bids as it has, while test 1 or 2 fails | 1.27, 3.6 | 2.39, 1.9 |
| **`n` with 1/100 again, and twice that from a cold start** | 1.27, 3.6 | 2.50, 2.0 |

The medians fell from 1.70 to 1.04 s and from 3.85 to 1.89 s. The slowest fell from 4.7 to 3.8 s and from 9.1 to 6.5 s. The mean rounds were 19.7 and 27.0 before, and 20.8 and 17.2 after.
So an active round now advances a search about as far as a full one.

I had tuned on warm solves only. Five cold ones took 18.6 s with 1/200, as they did under the former rules, and 13.0 s with the last row.

The full round for the bids gains nothing here. Without it, a group that answers only full rounds was held, and the prices were 43% off in its test. It also bounds the loss where all sites are equally flexible, as in `tests/market/linear_sites.py`.
There, 400 sites take 2.1 s against 1.5 s with full rounds, and 1,500 take 6.4 s against 4.3 s. Half of that number of bids gave 1.8 and 4.8 s.

Selecting reads every site in each round. At 4,000 sites, an active round's execution took 11 ms instead of 6 on a busy machine. The model leaves that out.

## What failed
| Idea | Result |
| --- | --- |
| The former active rounds at 400 sites* | 1.73 s against 2.11, but 85 rounds at the 99th percentile against 48 |
| ... and the standing sites respond by a quarter of their steps* | 1.70 s. With a half, 1.87. |
| ... with full rounds only once the asked sites have converged, and no new set* | 2.35 s. A set converges to wrong prices, however long it runs. |
| A returning site takes the present price as its marginal value, so that it does not pull the price back* | 4.36 s against 1.73. I had taken that pull for the fault, but it corrects the overshoot. |
| The standing sites' response to their own offsets, instead of only their steps | 2.81 s against 2.63 in the large set |
| A new set in every second round | 3.43 s against 2.90 in the large set |
| No selection by regrets* | 1.85 s against 1.51. The regrets make the set rotate. |
| A set that grows with the search's steps | 1.41 and 2.87 s against 1.24 and 2.42 |
| Renewing the standing answers before the prices pass test 3 | No gain |
| First references that already share the known imbalance | 1.29 and 2.57 s against 1.24 and 2.42 |
| Half as many sites in closing | 3% faster, but closing failed five times in a row with equally flexible sites |
| No full rounds from step 80 on | The cold solves took 13.2 s against 18.6 with 1/200. But a group that wins every selection then left a price 22% off in its test. |
| Full rounds in the closing after a failed one | The slowest large solve took 7.5 s instead of 6.1. |

## Other seeds
These are whole sequences of solves, with the commands of [the manual](../docs/performance.md#rounds-at-scale). Two of the three large districts had been run once before the last row above, and showed the slow cold solves.

| Solves | Rounds, before and after | Full rounds | Bids per site | Modelled s |
| --- | --- | --- | --- | --- |
| 30 warm ones of 200 to 400 sites, timed as 400 | 17.5, 19.0 | 15.2, 5.2 | 15.6, 8.6 | 1.74, 1.28 |
| 6 outages of those | 49, 66 | 46, 20 | 46, 30 | 5.1, 4.5 |
| 12 warm ones of 4,000 sites | 24.4, 22.7 | 5.6, 2.3 | 6.7, 4.5 | 5.7, 4.0 |
| 3 cold ones of those | 81, 60 | 29, 13 | 32, 22 | 26, 18 |
| 8 warm ones of 250 sites, a tenth of them late | 29.6, 27.1 | 26.6, 3.4 | 27.4, 10.1 | 2.3, 1.4 |
| ... with a fifth of the bids lost instead | 15.8, 25.5 | 13.0, 4.6 | 14.0, 10.7 | 1.2, 1.4 |

So the gain is 26% to 30% there, against 35% and 44% on the recorded solves. The first two rows were checked with the oracle, and had a cost gap of at most 0.024%. Its check of the prices failed in two districts.
In the one with plant, the price that I traced was capped. In the nested one, six prices of the outage are 26% off, also with full rounds and without damping. The grid connection is 18 kW below the optimum's peak there, which is about the feeders' slack.

## The first roll
In a run of 400 sites with seed 44, the first roll took 32 rounds, and the next two took 7 and 8. The cold plan has the grid connection at its whole limit for nine hours. In the first roll, its first bid is 830 kW lower there, or 1.5%, as a margin would make it.
So that roll moves some forty prices, one of them from 0.18 to 0.30. The search is not at fault, and without margins, as in `benchmarks.rounds`, a first roll is no slower than the others. [The cold solve now has that margin](stalled-searches.md).

## What remains
A rigid site's bid shows only that its marginal value is the price that it was asked at. So if any price moves by over 1/64, nearly all sites must answer twice, which is 1.5 s at 4,000 sites in this model.
Its regret at another price is bounded only by its whole room, since it may be flexible there. The rest is 14 to 17 rounds in the median: about ten in which the steps adapt and the prices move, and three to five of closing.
