# When a solve closes, publishes or fails

Closing, the published prices and the targets have since changed; see [probes-and-closing.md](probes-and-closing.md).

## Problem
In 0.1.0, 29 of 64 small shortages that entered a warm solve failed as infeasible, and others were published at up to 5.8
times their price. Closing began on a test of the whole district, to which 50 kW in one interval added next to nothing. It could
not be undone. The steps then shrank every round, the price rose by the imbalance over those steps, and it reached
`infeasible_price` before the one site that could respond had a step large enough to move. The published price was a mean over
that excursion. Six round thresholds, two pauses and a size factor had been added around this, and a site's first bid was
rejected during closing, so a responsive site could get a row that it had not signed.

`tests.oracle.differential` was written first. On 0.1.0's rules, 640 of its solves had 4 false failures, two cost gaps of
-0.65% (a shortage within the tolerance whose price was never found), and prices up to 8 times the optimal ones.

## Method
Options ran in a floating-point copy of the update, with the real local solvers and cached central optima. It reproduced the
integer code's rounds and failures. It is not committed. *Small* is 600 solves of 11 to 64 sites, a third of them disturbed;
*large* is 40 to 80 ordinary solves of generated districts with 100 to 400 sites. A price is *off* if it is more than 5% from every price
that is optimal for a target within the balance tolerance; counts are of solves with any of the 192 prices off. Mean warm
rounds vary by about 0.5 between equivalent variants, and the counts by a third.

## What made the difference
Small set. Each row adds to the one before.

| Rule | False failures | Lost opportunity over 0.2% | Off by 5% / 10% | Warm rounds, mean |
| --- | --- | --- | --- | --- |
| 0.1.0 | 4 | 3 | 56 / 31 | 10.8 |
| Prices stop at the maximum, infeasibility needs a certificate, and publication needs a small imbalance over the steps | 1 | 29 | 92 / 44 | 13.9 |
| A large error restarts the search | 0 | 7 | 67 / 24 | 12.9 |
| The spread of the marginal costs counts in each price's uncertainty | 0 | 2 | 16 / 1 | 14.6 |
| One residual for all tests, also for the start of closing, with a floor by size | 0 | 5 | 24 / 3 | 12.2 |
| ... and nearly the final targets | 0 | 0 | 11 / 2 | 14.3 |

- **Closing must be reversible.** Without that, a stricter end only leaves a solve at tiny steps, where prices are noise:
  the second row's worst lost opportunity was 78%.
- **The imbalance alone says little about a price.** The sites that set it must also agree.
- **An L1 sum estimates the lost opportunity better than the former sum of squares**: its logarithm correlates at 0.87 instead of
  0.82, since the gain of a linear cost is linear in the price difference. It is not a bound. A true one needs each site's
  range of movement; with the signed widths instead, it counts inflexible sites, whose marginal costs are arbitrary.
- **The certificate is that bound**, used where it is tight: at the maximum price, with differences under 1/64 of it
  ignored. Solves that cannot balance exactly take 25 rounds instead of 46, mostly because a shortage within the tolerance no longer runs to round 180.
- **An imbalance that nobody moves against is never negligible.** 4 kW against steps that had not yet shrunk looked like an
  uncertainty of 2%, while the price was 7% short, and could have been 99% short.

## Prices against rounds
A price within 5% in every interval is a much tighter demand than a cost within 0.1%. In one drift solve, 200 kW at the wrong
marginal site was worth 0.016% of the cost, and moved the price by 12%.

| Large set | Warm rounds, median / mean | Solves with a price off by 5% |
| --- | --- | --- |
| 0.1.0 | 10 / 9.3 | 15 of 40 |
| Uncertainty under 2%, tested only at the end | 19 / 21.2 | 7 of 80 |
| Under 2% plus 0.0012 per kWh (100 sites), also at the start of closing | 14 / 16.5 | Not counted apart; 8 of 340 with half of the small set |
| Under 2% plus 0.01 per kWh | 10 / 11.3 | 17 of 60 |

So the floor grows with the district. Large districts keep their rounds, and their scarcity prices are resolved to 2%, but not
all ordinary prices to 5%. Small ones, whose rounds are fast, pay about three more rounds in the mean. Lower `PRICE_FLOORS` to trade
the other way. A first target of 1/50 for the residuals of large districts passed on generated ones, and left a lost
opportunity of 0.59% in a random one of 195 sites.

## What failed
| Option | Result |
| --- | --- |
| A step scale per interval, held where the price is uncertain or the interval balances | No fewer rounds, and no better prices. |
| Cancelling the sites' cost differences during closing; decay by 0.4 or 0.25 | At most 1.3 rounds fewer, for 2 to 4 times the lost opportunity. The imbalance does not fall faster than by about 0.55 a round, whatever the steps. |
| Weights that change by up to 8 times a round; a maximum weight of 16 | 15% to 20% more rounds. I had expected sliding sites to finish sooner. |
| The weighted median of the marginal costs as the price; squared weights | Within the noise of the mean, for a sort or another pass. |
| The last round's price instead of closing's mean | Twice the solves with a price off, and a third more lost opportunity. |
| Extrapolating a persistent imbalance (Aitken) | Up to 2 more rounds, for no clear gain. |
| Lowering the minimum weight only for an imbalance that keeps 80% of its size, and raising it otherwise | 8 of 340 solves took over 90 rounds, instead of 1. |
| A floor that grows with the rounds spent | No fewer rounds at 400 sites, and twice the prices off in small districts. |

## Late sites
Both pauses are gone. The error counts the last answer of a site that is missing, so the others cannot agree on a price that
contradicts it, and the step scale waits for answers. With half of the step weight as that quorum, late sites made closing and searching
alternate: four districts took up to 89 rounds for a warm solve and 192 after an outage. With 7/8 they took 82 and 109, at the same
accuracy. Widening the target by the late share shortened them further, but left up to 1% of lost opportunity, which a leader could then
have chosen. The first version let closing proceed during the grace period; a returning site then met small steps, and
its price error was 0.0064 against the test's 0.005.

## Open
The study on fresh seeds then missed the targets for prices, cost and lost opportunity in 0.4% to 5.5% of the solves.
Its first run also found two faults of the comparison itself: unmetered sites ran out of credit, and the oracle's fit bought deviations
at prices above its fixed penalty. The 12 districts that they affected were run again.

- Four districts with a lost opportunity of 10% or more were examined. Each has a peak charge on a nearly unlimited connection. Prices that sum to slightly more than that charge
  make it worth importing everything, and a weight per interval cannot see that freedom.
- Late sites take far more rounds than in 0.1.0: at most 135 for a warm solve instead of 31.
- The accuracy measure adds two passes over the sites. A round of 400 took 6.0 and 9.6 ms instead of 3.9 and 5.4, alternating on a busy machine.

## Rounds per solve after the rebuild

Each row below is `python -m benchmarks.rounds ARGUMENTS`. Rounds are median/maximum; *warm* is rolls and drift, and *outage* is the
energy centre's CHP failing or returning. The percentages are the worst of all solves.

| Arguments | Cold | Warm | Outage | Cost gap | Lost opportunity |
| --- | --- | --- | --- | --- | --- |
| `400:winter:52 400:spring:51 400:summer:53 400:autumn:54 --steps rdrrdrordrr` | 28/42 | 10/22 | 30/38 | | |
| `40:winter:61 40:spring:62 100:summer:63 100:autumn:64 --steps rdrordr --check --fault missing` | 50/89 | 10/47 | 42/68 | 0.017% | 0.12% |
| ... `--fault silent` (the cold solve includes 80 rounds of grace) | 81/82 | 10/28 | 32/38 | 0.017% | 0.07% |
| ... `--fault late` | 99/146 | 24/135 | 74/197 | 0.012% | 0.12% |
| ... `--fault grid` | 71/82 | 23/38 | 52/97 | 0.014% | 0.09% |

`python -m benchmarks.execute_block` times one round with its request tree: 6 ms of CPU for 400 sites, and 54 ms for 4,000. A
solve's last block also checks one signature per site, and takes about 40 ms for 400.

## Two ways not to end
**Weights that never settle.** Seed 20167 cycled between prices of -10 and -256 until it was overdue, and then failed as infeasible in round
181. ADMM converges only if the adaptation dies out, so after each 48 steps the weights adapt in fewer of them. That solve then took 95
rounds (77 with 30 instead of 48, 118 with halved changes, and 210 with a limit of 500 steps). On 600 fresh solves the mean went from 18.8 to
18.5 rounds, and 9 instead of 14 took over 60. A solve that ends without a proof now fails as `UNCONVERGED`.

**A supplier that withholds its bids while closing.** The others cannot balance heat without the energy centre, so the error grew and the
search restarted at full steps. That undid closing, and the cycle repeated: 222, 237, 109 and 383 rounds in districts of 6, 30, 30 and 60
sites. Halving the search's step scale at each restart gives 51, 22, 32 and 111. Halving it at every restart, also where no bid was missing,
raised the honest solves that miss the lost opportunity from 10 to 13 of 480, and the worst from 0.8% to 1.7%.
