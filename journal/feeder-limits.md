# Feeder limits: who sets them, and who pays

[feeder-clearing.md](feeder-clearing.md) has the solve's part.

## Problem
The exchange dispatched a congested feeder's sites at the feeder's price, but billed them at the district's. A store that was curtailed at
0.50 would have been paid 0.20 for it, so its honest bid lost money. Limits were constant, and needed a quorum after the founding.

## Who may sign a limit
| Option | Why not, or why |
| --- | --- |
| Only a quorum | 21 owners cannot approve a congestion request within minutes. |
| The feeder's owner, freely | A limit of 0 fails every solve of the whole district, and a low one sets its sites' price. Not built. |
| The owner, between a limit and a firm limit that the members approve | Built. Without a firm limit the owner has no say. |

An owner's entry replaces only the intervals that it lists. A daily repeating vector, like a tariff's, would have repeated one evening's
request for ever. The genesis' layout is permanent, so founding limits are stored among its named parameters.

The grid connection needed no new entry: its site can already withhold any supply by its bids, and pays if that fails a solve. Its limits
became series, and any change within the plan counts as material. The old test, 5% in the next interval, ignored a request for the evening.

## Negative rent
While a limit is constant, a feeder's rent cannot be negative: a plan with a premium has the flow at the limit, which is at least the flow before.
A falling limit breaks that. The sites sell back at a premium what they bought without one.

| Who pays the shortfall | Effect |
| --- | --- |
| All members | An owner and one site could draw on the whole district. |
| The feeder's sites, by metered energy | The site that sold everything back has no energy, and pays nothing. |
| Each old position, cut pro rata in each plan | Right, but a statement would need a ratio per plan, feeder and interval. |
| The feeder's sites, by what their positions gained, once per interval | Built. It equals the pro rata cut if all bought at one price. |

With two sites of 400 kW and a limit cut from 800 to 600 kW, each pays half of the buyback, and a site on another feeder pays what it would have anyway.
A site that can shed cheaply still earns from its neighbours in a restriction, as it does under any binding limit. The firm limit bounds that.

## A shell that congests a feeder
A shell bid its feeder up to the cap, never drew, and defaulted on 24,600. Its partner on the feeder then kept 25 more than the collateral of 3,000,
by the upper bound that the attack tests use. A pair without a feeder limit keeps less than the collateral.

1. Members on other feeders showed an undelivered loss of 1,376: the rent that the feeder would have earned had everything traded at its last price.
   That was a real fault, and is fixed, but not the cause: the gain went from 25 to 27.
2. I guessed that the partner's share of the rent was underrated, because it was curtailed in those intervals. Sharing by the period's energy made it 71. Reverted.
3. The cause: the premium on the shell's missed row was counted as the members' gain, although it only covered the refund on its deviation. The gains then
   summed to 1,200 against a loss of 720, so each site gave back only 60% of its own. With the signed rent the pair loses 650 to 1,520.

## Cost of a price per site
Booking a plan of 4,000 sites with 40 congested feeders took 88 ms of CPU against 41 ms without, mostly in dividing a price per site to avoid an overflow.
Multiplying directly when the product fits, and summing only the congested feeders' sites, made that 40 ms and 26 ms (on a busy machine).

A row repeats its feeder's premiums, 1.5 kB, so that an agent needs no second leaf for its fallback and its savings.

## Results
Solves of the differential test's driver, without margins: a cold one, then rolls and drift solves. The generated districts have
`scenario generate --feeder-limits`; three of 400 sites and one of 4,000 had an earlier choice of feeders, and ran before active sets applied at 400.

| District | Published | Limits that bound | Overload | Compared with the optimum | Worst cost gap | Warm rounds, with / without limits |
| --- | --- | --- | --- | --- | --- | --- |
| A park of 21 sites | 10 of 10 | 2 of 3 | None | 10 | 0.023% | |
| Five of 400 sites | 50 of 50 | 4 of 4 | None | 40 | 0.062% | 12.4 / 11.2 |
| Two of 4,000 sites | 8 of 8 | 40 of 40 | None | 2 | 0.044% | 16.3 / 14.7 |

The target of a re-solve at most a tenth slower is missed. Besides 11% more rounds, an active set always includes the sites of congested feeders,
which doubled the bids of four warm solves at 400 sites (8,336 against 4,116). A validator's execution took 1.3 and 2.3 times the CPU at 400 sites, and 2.4 times
at 4,000, on a busy machine. Its profile has no single cause. Asking only a congested feeder's most flexible sites is the next thing to try.

The generator first avoided feeders with a CHP. In a small district every feeder has one, and three of five limits did not bind. It now subtracts
the CHP's output from the peak.

## Scarce intervals per feeder

Curtailment costs more than a quarter of the cap, so one chronically congested feeder used up the district's 16 scarce intervals. A real shortage then paid its suppliers a quarter.

Separate counts with one cap per interval would be smaller. But a supplier could then congest feeder after feeder, and get the full cap on the district's price from each. So a feeder has
its own count and its own cap, which applies only where its price exceeds the district's. Each is fixed once, so a statement still recomputes every trade from the interval's bills.

## The re-solve's time, after congested feeders left the active set

`python -m benchmarks.resolve [--feeder-limits]` at 7e8bc4f, on an otherwise idle machine of 8 cores, one run per cell. 400 sites had 7 validators and 12 re-solves, and 4,000 had 1 and 5.

| Sites, seed | Median / slowest without limits, in seconds | With | Most rounds, without / with |
| --- | --- | --- | --- |
| 400, 61 | 0.28 / 0.63 | 0.27 / 1.44 | 13 / 26 |
| 400, 62 | 0.25 / 1.29 | 0.26 / 1.01 | 22 / 17 |
| 400, 63 | 0.27 / 0.68 | 0.27 / 0.86 | 15 / 15 |
| 4,000, 64 | 1.5 / 5.8 | 14.1 / 32.3 | 22 / 103 |
| 4,000, 65 | 1.9 / 5.5 | 5.0 / 12.1 | 17 / 25 |

The target of a tenth is met by the median at 400 sites, and missed by far at 4,000. There three of the five solves were corrections, of 12 to 63 rounds, where the district without limits had drift solves of 7 to 9.
After 449934c, on a busy machine of 32 cores, seed 64 took 1.3 / 7.4 s without limits and 6.0 / 25.5 s with them, in at most 21 and 57 rounds.

`python -m benchmarks.feeders` hides this, since its solves have no meters, margins or corrections. It showed 7.1 rounds against 6.8 at 400 sites, with 1.5 times the execution time, and 14 against 21 at 4,000.
`python -m tests.oracle.feeders` on three districts of 400 sites and the park published 28 of 28 solves without an overload, with a worst cost gap of 0.020%. At 4,000 sites it did not finish within 15 minutes.
