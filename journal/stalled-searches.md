# The slowest solves

## Problem
The slowest re-solve of a run took three to five times the median's rounds, and the cold solve of 40,000 sites had not ended after 175. The targets need about half.

## Method
Real agents and meters ran in one process, with the load steps of `benchmarks.resolve`. Their problems and warm starts were replayed, with a note of which test each round failed.
The sets have 332 warm solves of 12 to 40 sites, 34 or 48 of 400, and 15 of 1,500 and 4,000. A mean is reproducible to about 3%, and one solve's rounds move by a third with any change. The harness is not committed.

## What was wrong
| Cause | Change | Its own gain, in rounds |
| --- | --- | --- |
| The grid connection signs its tariff with its first bid, so the cold solve had no margin, and the first roll moved some forty prices | The first tariff revises the open solve | First roll of 400 sites: 30 to 11. The cold solve: 33 to 37. |
| Only an answer adapts a weight. So the standing sites' steps stalled a price that 3 kW had to move, for 20 rounds. | Their weights halve in each round in which they stall a price | The two slowest replays of 4,000 sites: 31 and 36 to 18 and 32. 600 linear sites: 482 and 80 to under 60. |
| [Rounding failed tests 1 and 3](bugs/bug-rounding-stalls-search.md), and a discarded bid left the weights frozen | Three small rules | The 99th percentile with stalling sites: 518 to 189 |
| [Closing reported false shortages](bugs/bug-closing-fails-at-scale.md) | Its cost is per watt moved, and its steps stay while it pushes hard | Cold solves of 4,000 sites: 149 to 64, and 123 to 80 with late bids |

The first change helps once in a district's life. It matters because that roll was the slowest solve of every short benchmark, and because the first plan passed the contract by its losses. Later rolls are no slower than drift solves.

## Other seeds
These are whole sequences with real agents, before and after the first three rows. Nothing was tuned to them.

| District | Cold | First roll | Later solves: mean, slowest |
| --- | --- | --- | --- |
| 400:winter:821 | 33, 36 | 27, 11 | 12.0, 16; 11.9, 15 |
| 400:summer:822 | 44, 46 | 40, 11 | 11.3, 14; 9.8, 12 |
| 400:winter:823:limits | 38, 38 | 33, 16 | 13.4, 27; 14.9, 30 |
| 400:winter:824 | 38, 39 | 20, 12 | 20.1, 37; 18.2, 34 |
| 4000:winter:825 | 84, 60 | 32, 18 | 18.5, 24; 20.0, 21 |
| 4000:summer:826 | 47, 69 | 116, 33 | 18.0, 21; 22.0, 37 |

So the first roll's mean fell from 45 to 17 rounds, and **the later solves gained nothing that these runs can show**. With the last row too, the final 37 became 22.
The manual's warm solves of 200 to 400 sites went from 19.0 to 19.7 rounds, and those of 4,000 from 22.7 to 20.4. Both include the feeders' smaller slack.

## What failed
The first figure is the mean of the 400-site set, which was 11.8 for 48 solves, or 13.3 for 34 (*).

| Idea | Result |
| --- | --- |
| The last six intervals keep their place in the horizon at a roll; only the last eight weights do | 13.4; 12.1 |
| A price may change by at most twice, or three times, its last change | 22.3; 12.1 |
| Three kinds of momentum for a price whose imbalance persists | 11.8 to 12.1 |
| Every round is full* | 13.9 against 12.4 |
| Four times the maximum weight* | 15.6 |
| A maximum weight that grows as the price falls* | 13.7 against 12.4, but a tenth fewer full rounds in the large set |
| Lower minimum weights; narrower warm weights; a larger or smaller relaxation; larger or smaller shares for a probe* | All equal or worse |
| The standing sites' weights fall wherever an imbalance persists* | 15.5 against 12.4, since the prices overshoot |
| Their share of the brake falls with the minimum weight, instead of their weights* | 14.5 against 13.7 |
| Cold solves are damped from step 40 instead of 16 | 340 against 344 for four of 4,000 sites |
| A fifth of the sites in a cold solve's active rounds, instead of an eighth | No difference beside the failed closings |
| Probes of four times MAX_WEIGHT, and an offset that counts twice in a weight instead of three times* | 12.4. Small districts: 20.4 against 21.0, and 62 against 69 for their slowest 4%. |

The last row is the only tuning that gained. It was dropped: it gained nothing at 4,000 sites, took 105 rounds with equally flexible sites, made one late correction miss its bound, and changed 14 transcripts.

## What stands in the way
A round of 400 sites takes about 57 ms, so 1.0 s allows 17 rounds, and 3.5 s at 4,000 sites about as many. The slowest rolls and drift solves still take 30 to 46. The small districts' 99th percentile is 72 against 60.

- **A price between two costs.** Stores tie the intervals of a shift together. Their weights must fall by about nine octaves, at one a round, before the common price can cross a range in which nobody responds. It then overshoots, and needs as long to return.
- **Sites that slide.** Zones and heat stores whose values differ by 1.6% move by a hundredth of their width in a round, even at the maximum weight. Test 1 waits for the last of thousands. That is also most of a large cold solve.
- **An absolute tolerance.** Closing halves the imbalance in a round at best, down to 10 kW at any size: 1 to 3 rounds at 400 sites, 3 to 6 at 4,000, and 7 to 17 in a cold solve of those.

The first two need a metric that knows which intervals a site ties together. That changes the sites' local problem, or reveals their equipment.
