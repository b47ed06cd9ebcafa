# Margins, and correction within the interval

## The problem

Plans kept the limits, and the meters did not. A plan leaves out losses and forecast errors, a positive shift adds to the import beyond the
grid's own row, and no solve could change the interval in progress. After a load step, a battery stood idle until the next quarter-hour.

## What each part gains

`python -m benchmarks.limits PARK --seed 500 [--without margins corrections]` runs seven days of a business park of 21 sites, with three rated
feeders, 5% forecast error and 1.5% losses. The park has three days of profiles, so they repeat with fresh noise, and each day starts a new district.

| Design | Intervals past a limit, of 672 | Cost |
| --- | --- | --- |
| Neither | 242 | 47,607 |
| Margins only | 103 | 47,729 |
| Corrections only | 16 | 47,609 |
| Both | 5 | 47,737 (+0.27%) |

Corrections do most of the work, and cost nothing that the study can see. The margin about halves their number, and keeps a reserve in
the stores that they need. It is therefore modest: the upper quartile of the error. The constants were chosen before the study, and not tuned.

All five remaining intervals are on one feeder, on the two days on which rolls fail for an hour and a half. A later interval of that feeder is then
infeasible, also without margins, and a correction plans a whole day too. A correction that changes only the next few intervals would avoid that. It was not built.

## Live agents

`python -m benchmarks.corrections PARK` runs `gridquorum trial` with 21 agent processes, and steps of 5% of the contract every 15 s. The machine
was shared, with a load of 20 to 70 on 32 cores, and the samples are too few for a p99.

| Validators | Seconds from each step until all set-points | Metered mean, of 1,540 kW |
| --- | --- | --- |
| 4 | 5.3, 4.4, 5.7 | 1,531 |
| 4, with 1 paused | 5.2, 6.3, 5.4, 2.7 | 1,532 |
| 31 | 8.4, 4.9, 6.3, 5.6, 4.9, 6.2, 5.6, 3.2 | 1,533 |
| 31, with 10 paused | 5.4, 5.0, 9.2, 8.5, 8.0, 10.0, 10.0, 6.5 | Not read |

A meter needs 4 s to show a new power, and the solve took 0.1 to 2.6 s. With validators paused, the solve opened up to 5 s later. The likely cause is
a reading that waits for its receipt's timeout at a paused relay.

Two earlier runs were worse. With 31 validators at a load of 70, every solve took 2 to 18 s, and two steps took 15 and 22 s; the mean still held.
With 1 of 4 validators paused, the second of two steps had no correction when the clock skipped ahead 15 s later, and the mean was 1,610 kW. That run's
logs were not kept, and it did not recur.

## Decisions

**Where the deviation goes.** One design leaves the rows without the deviation, and tightens the limit instead. It needs no per-site data, but
the drift is then repaid a second time in the next intervals, and the site that caused it buys nothing. So the request carries each site's
expected mean. Only sites behind the threatened limit get their meter's value; otherwise a heat deviation would have to balance in a few minutes.

**The local problem.** A control's first variable is its energy in the rest of the interval, and the state is that at the correction's start. One
scaling of bounds and curvature then serves every device, and only stores, zones, windows and ramps need a line each. The controller already stored a
state in mid-interval, so a restart needed nothing new.

**Drift afterwards.** A corrected row is a mean, and no longer the power that is due. Compared with it, every responding site would seem to drift.
The account keeps the offset between the two, and ignores the power of a span that began before the correction.

**Too little flexibility.** A schedule may not overload a feeder, so a best effort cannot simply be published. The retry trades a share of the deviations, and
at a share of 0 the rows in force solve it. Halving that share was rejected on paper: with much headroom, half of a step needs no relief at all. The failure's
imbalance gives the share instead. With 400 kW of flexibility against a step of 700 kW, one retry suffices.

**A hard margin.** A soft one needs a price in the district's currency, and a second mechanism for feeders. A hard one is a lower limit plus one retry. Its
weakness is that one tight feeder removes every margin, and costs that retry in each solve: about 40 more per day on the park's two tight days.

## A wrong guess

Requiring the limit's own meter to agree seemed enough against lies, since no site's meter can then trigger a correction. But a meter that read 20% high
for 30 s during a real step enlarged it. The liar paid 8 more, because it sold the false energy back at the same price, and the battery's site received
48 more. Now the traded deviations are scaled until their sum is what the limit's meter shows, and the figures are 0.17 and 0.21.

A real step that ends early is still sold back at the correction's price, less the adder, as is any energy that was bought and not drawn.
