# Clearing feeder limits in the exchange

## Problem
The schedule of a 20-company park put 1,771 kW on a cable rated for 1,200 kW. A limit on a sum of sites is a second kind of coupling
constraint, and the exchange knew only the district's balance.

## Options
| Option | Result |
| --- | --- |
| Each limited line as an ADMM participant between two markets | In a floating-point prototype at 400 sites: 13.7 warm rounds against 11.3 without limits. Not built. |
| Clear the feeders' aggregate bids exactly in each round | 11.4 rounds in that prototype. Built. |
| Find the clearing price by 36 bisections, as the prototype did | Not built: each is several passes over all feeders and intervals, also when nothing binds. It is the test's reference. |
| Fix the violated feeders side by side (Bitran and Hax) | Built. It is exact, and ends after one pass when nothing binds. |
| Keep the last round's congested set instead of clearing again when the answers arrive | Not built. It saves one sum, but hides a feeder that has just become overloaded from the accuracy measure. |

Giving every array a leading zone axis, in which a pool's value stands in each of its zones, let the formulas for the price, the weights and
the accuracy stay as they were. A district without limits has one zone, and computes the same values as before.

I first meant to derive the congested set from the prices, as those that differ from the district's. That is wrong for this update: a
zone's price is its mean marginal cost, while the imbalance acts through the references, so a congested zone's price can pass below the
district's during the search. Only the published prices are ordered.

## No overload, rather than a small one
The balance has a tolerance, but a cable's rating has none. An exchange only converges to its target, so it aims 1/2000 below each limit,
and publishes once no flow is above the limit itself. That costs 0.05% of the rent. 1/1000 would end sooner, but in the park a rent of
half the day's cost is plausible, and would then use half of the 0.1% cost target. Below 200 kW that share is under 100 W, which the
rounding of the rows can exceed. The first version let such a limit be passed by up to 100 W; now the slack is at least 100 W.

## Results
`python -m tests.oracle.feeders`, on generated districts of 25 to 200 sites, with a fifth of the feeders limited to a share of their free peak.
Rounds are median / maximum.

| Share | Solves | Infeasible, and failed | Cold | Roll | Drift | Worst cost gap | Worst lost opportunity |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No limit | 24 | 0 | 30 / 40 | 10 / 25 | 16 / 25 | 0.017% | 0.048% |
| 85%, the same districts | 24 | 0 | 40 / 52 | 10 / 24 | 13 / 31 | 0.025% | 0.036% |
| 72% and 60%, other districts | 80 | 30 | 28 / 36 | 10 to 13 / 27 | 16 to 18 / 27 | 0.035% | 0.059% |

No feasible solve failed, and no schedule passed a limit. A wrong guess: a test limited a feeder to 1 kW and expected a failure. The feeder had a
standby generator, and the solve published it as an island after 72 rounds.
