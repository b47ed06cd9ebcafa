# Ending a search on a certificate

## Problem
A search ended when an *estimate* of its error was small. The estimate was no bound, so each miss had added a rule: a strict time, a confirmation time, targets that widened with the steps, a count of accurate steps, and a halving of the steps after a failed closing.
Those rules expired with time, because otherwise one tiny site could hold a solve open. So the same bids passed or failed by the speed of the rounds: one district had a price [26% off with rounds of 300 ms](bugs/bug-long-search-misses-bounds.md).
A plan that had run out of time also looked like any other.

## Options
These were floating-point prototypes on the real planners. Rounds are median/p99/maximum.

| Option | Result | Decision |
| --- | --- | --- |
| A Newton update from a sensitivity report in each bid | Mean rounds 16.7 instead of 30.1 in 640 solves of 12 to 40 sites, and 14.2 instead of 32.4 at 400 sites. A cold solve of 400 took 24 instead of 68 in the median. | **Rejected.** The report says which values can move and which move together, with a store's efficiency or a CHP's ratio. That reveals equipment. |
| The same with diagonal reports, or none | 58.5 and 66.9 mean rounds, against 30.8 | Worse than ADMM |
| Groups inferred from successive bids | 43 rounds against 14 | Worse |
| Regrets that the sites report | Saved no rounds, and cost 0.5 ms a bid. One plan had 0.02% of regret and a price 17% off. | Rejected: it leaks cost differences, and validators cannot check it. |
| A certificate from the bids alone, on the unchanged update | 21/93/127 instead of 29/123/176 in small districts, and 19/158/161 instead of 39/103/106 at 400 sites. It certified none of 419 wrong plans that a deadline had cut short. | **Chosen** |

In that prototype, full terms for held sites made 64% to 93% of the plans provisional, and marking single prices missed 13% to 47% of the wrong ones. Without closing it took 32.9 mean rounds instead of 22.2.

## From the prototype to the rules
The *small set* is 400 recorded solves of the stressed districts 120001 to 120050, with 12 to 40 sites. Every variant gets the same problems and warm starts. Each row adds to the one before.

| Rules | Mean rounds | Warm median/p99 | Misses |
| --- | --- | --- | --- |
| The estimate | 30.4 | 22/128 | A price 8.3% off |
| The prototype's tests in integers, at the mean marginal value | 21.5 | 14/81 | A cost 0.16% too low |
| Test 3 over two rounds, and no imbalance where no site moves | 22.9 | 16/79 | None |
| A price stays if the imbalance has changed its sign near it | 22.1 | 16/73 | None |
| A limit on a price's change; half the regrets, closing cost and imbalance value; a failed closing resumes the search | 24.0 | 18/72 | None |
| A price may double in a round | 23.9 | 18/71 | None |
| Test 1 relative to the price or 0.06, instead of their sum | 24.0 | 18/71 | None |

The last row followed a run of 2,400 fresh solves, in which one price near 0.06 was 5.1% off. Another 2,400 then had no miss but three [cut rows](bugs/bug-losses-cut-honest-draw.md), which the estimate's rules have too.
Their warm solves took 19 rounds in the median and 88 at the 99th percentile, against a target of 18 and 60.

- **No clipping of the price.** The prototype moved the mean into the interval in which test 1 holds, which needs a sort. Without that, every test is a sum over the sites, so it splits among threads and between asked and standing sites.
- **The first round at a bound proves nothing.** When a load fell to 0, the search ended in the round in which the boiler reached its bound, at a price of -0.21. The [price reset](bugs/bug-no-load-price-overshoots.md) needs one more round to see that nobody moves. Test 3 now covers two rounds.
- **An imbalance that nobody answers is evidence.** The prototype certified 0.20 for a shortage of 4 kW that cost 0.50 to remove, and 0.59 for a surplus of 100 W at a tariff of 0.20, since both were within the tolerance. That rule also closed [the small shortage](bugs/bug-small-shortage-left-unpriced.md), with no change to the comparison.
  A limit of `V / 1024` on the imbalance at the maximum price did the same on the small set, but for 2.0 more rounds and a p99 of 100.
- **A converged site stands still too.** The price reset took that for a price that no cost supports, and then spent 30 rounds finding it again. Without any reset the p99 fell from 79 to 73. The rule about reversals gains all of that.
- **The traded value is no bound on the cost.** It was 1.7 times the cost in district 61375, where the grid connection alone could gain 0.23%, and 6.5 times at a price of -58 in district 61422. So the regrets' limit is halved, and a scarcity price counts 1/256 instead of 1/32.
- **A price can swing slowly within every limit.** In district 61375, one heat price near 0.019 swung by 0.007 with a period of 14 rounds, on an imbalance of 100 W. The only site that moved had most of its offset in other values, each within 1/64.
  My first guess was to tighten test 1, but with 1/96 or 1/128 prices were still 13% to 15% off. A limit of 1/256 on the last round's change of the price left 12%. The same limit on both rounds left no miss in its 12 solves, for 1.5 rounds in the mean.
- **A failed closing resumes the search that it interrupted.** Going on from closing's marginal values moved a price under a peak charge from 0.119 to 0.150 in district 7017, where it stayed, 10% off.

## At 400 sites
These are 24 recorded solves of four generated districts, each with one outage. With so few, the tail is one or two solves. No row missed a bound.

| Rules | Mean rounds | Warm median/p99 | Bids per site |
| --- | --- | --- | --- |
| The estimate | 38.7 | 19/125 | 17.8 |
| The prototype's tests, with test 5 tightening only the prices that fail it | 37.2 | 16/160 | 19.1 |
| ... with the next two rows of the small set | 38.6 | 16/217 | 23.2 |
| ... with all its rows, so that a failed closing resumes the search | 40.8 | 24/108 | 21.0 |
| Test 3 counts the standing sites' steps | 38.0 | 22/108 | 20.0 |
| The active set prefers the sites that fail test 1 | 38.2 | 18/116 | 20.0 |
| Not chosen: a full round after two active ones, without the last row | 38.9 | 21/103 | 22.0 |
| Not chosen: test 1 exempts four times the room | 34.6 | 16/115 | 18.0 |

So a large district gained the proof, but no speed, until its [search asked all sites](fewer-rounds.md). A round's execution took 25 ms of CPU in the mean before and after, on a busy machine. The last row is promising, but its accuracy was not measured in small districts.
The tail is an outage after which one or two prices lie on a nearly vertical part of the supply curve. They swing by 3% on an imbalance of 500 W, long after the regrets are small.

## False bids
A site's offset counts for at most the price's scale. Otherwise a site of 100 W could fail test 2 with a marginal value of 1,000. Test 1 already limits the room of such sites to a quarter of the tolerance, so the bound loses only their own regret.
That closed [the noisy site](bugs/bug-noisy-site-prevents-range-retry.md). A site with more room can still keep a search open, since it looks like an honest site that is moving.

## Balancing after the deadline
| Option | Result |
| --- | --- |
| Anchored rounds, as in closing | A grid connection ended 62 kW from its optimal row instead of 3, and a supplier that answers in 4.5 s left a shortage of 452 kW instead of 21. |
| Publishing the first plan within the tolerance | It left 3.4 kW of free energy in every interval, which one more round removed. |
| Shrinking the steps by 3/8 or 1/2 a round, instead of 5/8 | With a supplier that answers in 3 to 4.9 s, 7 and 1 of 7 districts never planned, instead of 0. |

The smallest steps also prove nothing while a slow site's answers to them are still to come, whether or not rounds wait for it. The estimate's rules passed that test by chance, at one length of a round.

## A stalled site
When the site that had moved most fell silent after two rounds, 5 of 89 plans with a wrong price were certified, in 234 replayed solves. A price was wrong if it differed from the optimum in which that site answers. There were two causes.

**A small last step is no evidence.** A site that was rigid at its last prices may move at others, so its room must count once the price is far from its marginal value. The table has the certified plans, and the wrong ones among them, with 5% of the sites silent.

| Rule for a site that is not wide | 12 to 40 sites, silent within the solve (408) | ... from its start (421) | 400 sites, from its start (48) |
| --- | --- | --- | --- |
| Only its last bid, at its last step | 345, 2 | 385, 19 | 47, 7 |
| **Also an offset beyond 1/8 with a room of `4 R`** | 311, 0 | 313, 6 | 34, 2 |
| It responds with a step of its width, beyond `R` | 320, 1 | 313, 3 | 30, 1 |
| ... with a quarter of its width | 340, 2 | 345, 9 | 40, 2 |
| ... with its width, and no exemption | 272, 0 | 269, 2 | 14, 0 |
| Test 1 as for any other site | 277, 0 | 274, 1 | 9, 0 |

No rule both certifies four fifths and misses nothing. A site without any bid may have new inputs, which nothing shows; all of these prices are right for its held row.

**Discarding a bid discarded the evidence.** A solve replaces a stale bid by the held row if it blocks the balance or the certificate. The site then counted as one without a bid, which is content at the last plan's prices, although its bid had shown otherwise.
The next solves started from those prices, and certified them again. With the first fix alone, 7 of 132 warm solves were wrong and certified (`--fault stalling`, seeds 300001 to 300012). Such a site now denies the certificate until it bids again, and none was.

## A shortage beyond the maximum price
One of 200 fresh districts had a cost 0.6% to 0.8% *below* the optimum, under the earlier rules too. Its last 2.3 kW cost more than 256 per kWh to remove, so the plan left them, within the tolerance and at that price.
The optimum balanced exactly at any price, which is another problem. It now leaves the same imbalance where a price is at its maximum. The checks of the prices and of the lost opportunity still show that nobody was cheaper.

## Open
- At 60 sites and more, a shortage of 200 W is close to the rounding of the bids, and its price was up to 22% off. A smaller one [can keep an ordinary price](bugs/bug-tiny-shortage-is-underpriced.md).
- Test 1 bounds a change of the costs, not of the prices. A small price that is the difference of large ones can be further off.
