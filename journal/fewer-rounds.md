# Fewer rounds under the certificate

## Problem
A warm solve was to take 18 rounds in the median and 60 at the 99th percentile. Small districts took 19 and 88. On 48 solves of six districts of 400 sites, two of them flat and a quarter of the solves after an outage, it was 34 and 115.

## Method
Every variant replayed the same recorded problems and warm starts. The small sets have 835 and 1,320 warm solves of 12 to 40 sites. A third has 132 from districts whose prices had been hard to get right.
A mean is reproducible to about 0.2 rounds. A 99th percentile is a dozen solves, and moves by 5 rounds with any change.

## At 400 sites, active sets doubled the rounds
An active round sets the price from the asked sites alone. Where only standing sites were marginal, the asked ones had 10 kW of steps against 35 MW, and a price of 0.31 went to 0.56 and back in every four rounds.
The small sites that failed test 1 were also asked in only one round of four. The slowest solves ended soon after step 80, from which all rounds are full. These rows are 16 of the 48 solves.

| Rule | Mean rounds | Maximum | Bids per site |
| --- | --- | --- | --- |
| Active sets | 54.4 | 108 | 22.9 |
| The standing sites respond by their steps | 55.9 | 86 | 18.0 |
| ... by a quarter of them | 40.9 | 86 | 14.5 |
| ... with a full round while an imbalance remains, and four times the exempt room | 35.8 | 84 | 13.3 |
| Full rounds | 28.6 | 68 | 28.6 |
| **... with four times the exempt room** | 26.1 | 46 | 26.1 |

An active round of 400 sites costs over half of a full one, and as much on a slow link. So the search asks all sites below 1,000, and only closing uses active sets: 24.1 rounds and 21.4 bids on all 48, against 25.5 of each.
The threshold is an estimate from that cost. The fourth row would help larger districts, but was not measured there and is not built. The exempt room only grows with the traded power, and changed nothing in the small sets.

## Small districts
Each row is the first small set, with the second row's rule and one other change.

| Rule | Mean rounds | 99th percentile |
| --- | --- | --- |
| Weights damped to 1/8 from step 48 | 20.5 | 64 |
| **... and to 1/2 from step 16** | 19.8 | 61 |
| Damped to 1/8 from step 16 | 21.3 | 94 |
| Damped to 1/2 from step 8 | 20.2 | 68 |
| Each weight damped by its own reversals, instead | 20.6 | 74 |
| A larger maximum weight; a larger minimum; larger probes | 20.2; 20.0; 20.2 | 63; 63; 66 |
| Test 3 with 1/128 instead of 1/256 | 19.1 | 56 |
| Test 3 exempts 1/64 of the tolerance | 19.4 | 56 |

A rise is damped less than a fall, since one solve of 400 sites took 147 rounds otherwise. A quarter of the floor on an interval's steps cut the hard set from 34.3 to 32.3 rounds, and was taken back.
At a scarcity price, the allowance for rounding then hid 0.86% of lost opportunity in district 170171. Half of the floor left 0.69%, and all of it 0.02%.
Momentum for a price whose imbalance persists, alone or over 5 or 9 neighbouring intervals, cost 1.3 to 1.9 rounds. Lowering all weights there cost 2.1.

**The last two rows are the only ones that reach 60, and both certified wrong prices** in the hard set, up to 12% off. With twice the `R`, which saved 0.4 rounds, one was 6% off.
Their traces showed a price that swings with a period of 18 rounds, and passes at its turning point, where two imbalances in a row are near 0. The former rules had passed that district by chance.
Test 3 therefore became *stricter*: it also limits the difference of those imbalances, which halves the swing that can pass. That costs 0.1 rounds.

The remaining tail has two kinds. Stores tie many intervals together, so that their common price creeps while each has large steps. Or an imbalance of a few hundred watts moves a price over a range in which no site responds.
A schedule within the tolerance could be published long before, but not with a price that the bids prove.

## Releases
A shift that nobody can follow was dropped only after its price had risen from 1 to 256, or after the search had converged at a scarcity price. I had planned a lower maximum price in the exchange where a shift applies.
That is not needed: the bids show when power is scarce, because no site with room has a marginal value below the threshold. The rows are the 45 solves of the first set that fail or release something.

| Rule | Mean rounds | Unjustified releases |
| --- | --- | --- |
| After the search | 36.8 | 0 |
| At the first such proof, in all intervals beyond the threshold | 29.2 | 0 |
| ... and the search continues instead of beginning again | 28.0 | 0 |
| ... at twice the threshold | 30.4 | 0 |
| ... in the whole market | 22.5 | 13 |

Continuing has left a held grid connection's price wrong before, and gains little. The proof also replaces the rule for paced solves, which dropped a market's shift at the price alone.
That rule had dropped feasible shifts in 3 of 240 solves in which the grid connection missed rounds, since the price overshot meanwhile.
The proof takes the other intervals' bids as they are, so it is exact only without stores. In 1 of 2,400 fresh solves, a shortage of 5 MW kept the stores' values high for ten rounds, and a shift was dropped whose price would have been 0.6.
**So each interval that is dropped must have the proof, and a shortage of at most its shift.** On the 59 solves of both sets that drop a shift, that took 34.7 rounds instead of 32.4, against 48.0 after the search. The shortage must also exceed a quarter of the tolerance, since the same district then passed with a price that was still falling.
Ranges, margins and ramps still wait for the search's result. Together they were 2 of these 45 solves.

## Result
The 48 solves of 400 sites on which the rules were chosen took 20 rounds in the median and 65 at the 99th percentile, before the stricter test 3. Fresh districts of that size were not measured.
Three runs of 2,400 fresh small solves, each with slightly different rules, had a median of 18 and a 99th percentile of 68, 78 and 77. So the tail misses its target.

## The cost in wall time

Measured afterwards, with 400 sites and 31 validators, in three runs that alternated with release 0.3.0: the median re-solve had 9 rounds instead of 11 to 16, but a
round took 102 to 115 ms instead of 63 to 93. The median time was 0.92 to 1.10 s against 0.78 to 1.11. The slowest took 2.9 to 5.0 s, with 25 to 43 rounds, against
2.0 to 3.1 s, with 23 to 27. The run's CPU time rose by half. Fewer rounds were the wrong measure: a search that asks only the sites that move still has to be found.
