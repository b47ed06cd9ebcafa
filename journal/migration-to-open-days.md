# From online bills to open days

## Problem
Rules 3 billed an interval after two minutes, and kept five kinds of repairs open: estimates, spike transfers, held
spans, provisional rulings and waiting peaks. The final run has none of them. An upgrade must still bill each Wh
once, and change no account.

## Design
Rules 3 kept the steps between readings, and only the latest registers. Going back from those gives the readings
again. The earliest is the installation's anchor, and the open estimates are what was billed beyond it. The final
run's own rule for late energy then does the rest, so the market has no code for migrated meters.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A spike that was billed, and has been taken back | An installation without any time, whose anchor has the energy | Adding it to the meter's own anchor bills it only with the next reading, so a dead meter would keep it. A posting would go to the balancing pool instead of its feeder's gap. |
| The gap tests | They keep their baselines | New baselines would absorb a theft in progress, and late energy would be evidence without its earlier gap. |
| A provisional ruling | It is repeated in the first interval, without a penalty | Settling it at once would charge the liable site for its neighbour's estimate: 5.28 too much in the archive. |
| A waiting peak | Advanced at once | Dropping it would leave the month's peak to an optional invoice. |
| A charge that awaited the holder's rent | Left to the invoice | Advancing it would pay an unconfirmed rate. |

## Results
Release 0.3.0 wrote 84 random histories, cut at a random time, with queues, lost readings, spikes, exchanges,
rebases, departures and joins. Its bills and the first final day sum to the true energy in all, to within 2 Wh.
In the archive with open cases, the corrections and the restitution are within 3 micros of what 0.3.0 billed next,
and the default's refunds and the peak are equal.

## What failed
| First version | Result | Now |
| --- | --- | --- |
| The monitors keep their open slack | False cases in 3 of 60 histories. A removed installation's late energy is no evidence, so nothing offset its excess. | The slack is spent at the upgrade. |
| That slack is only marked as lost | 2 of 60. A reading beside a boundary renews the slack before it is spent. | The migration subtracts it from the excess. |
| A spike's fall is excused if rules 3 had deferred its rise | 2 of 60, where a silent meter had hidden the rise | Each balance excuses its meters' largest recent spike for 7 intervals. |

## Limits
- Late energy has the mean price of its intervals, and no deviation fee. Rules 3 used each interval's terms.
- The first day shares the whole balancing account and the open rent, even if it has only one interval.
- Rules 3 kept no rate with a month's peak, so an invoice counts its advances at the latest approved rate.
