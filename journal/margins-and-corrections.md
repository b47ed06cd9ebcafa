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
infeasible, also without margins, and a correction plans a whole day too. A correction of the current interval alone avoids that; see
[single-interval-corrections.md](single-interval-corrections.md).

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
logs were not kept. [correction-triggers.md](correction-triggers.md) has its probable cause, and replaces these figures.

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

## Selling a provoked correction

`python -m tests.attacks.provoked_corrections` has a limit of 1,000 kW with 995 kW of fixed load, and one seller that asks 3.00 for energy that costs it 0.30.
Each attack lasts 70 s, from five minutes into an interval. The figures are the coalition's gain over an honest run, in which the district pays about 25 per interval.

| With the seller | Feeder limit | Grid contract |
| --- | --- | --- |
| A site's meter reads 50% high | -1.1, no correction | -1.0, no correction |
| A real step of 300 kW | -10 | -10 |
| A real step of 60 kW, and that site's meter reads 50% high | -2.9 | +3.9 |
| A real step of 40 kW that the site's meter hides | +7.7 | +15 |
| A site's meter and the limit's lie together | -9.6 | -15 |
| The limit's meter reads 30% high | +23 | +14 |
| ... while a site withholds its readings, before | +60 | -7.8 |
| ... and now | +8.6 | -9.6 |

A provoked row that is not drawn forfeits its premium, so a site pays for all that its accomplice earns. The grid's column includes the grid's site where its meter lies.

**A silent site** counted as anywhere within its connection, so the limit's meter alone decided, and the neighbours paid. Counting it at its row would leave
a real step behind a dead meter uncorrected. It now buys what only it can explain, which serves both cases.

**The limit's own meter** still gains an accomplice the meters' tolerances, 36 kW here. So does a short real step that its site's meter hides, since nobody can be made to buy it. Believing only the recent gap plus the meters' noise would cut that to about a quarter,
until the liar has raised that gap. Believing no noise would let the metered flow pass the limit in about a fifth of the corrected intervals. Both were reasoned, not built. The same lie
of a limit's meter lowers the limit through the margin anyway, and the owners of both kinds of limit may lower it openly.

**The +3.9** is energy that the site's meter invents within the feeder's tolerance. It fills the missed row, and returns to the feeder's sites as a negative loss at the correction's price.

A first version of the study had a tight contract in all intervals. A site's false meter then gained its accomplice 91 for a loss of 33 without any correction: its drift had to
be repaid by the only seller. That belongs to [drift-response.md](drift-response.md), where the cap per meter bounds it.

## Checking the optimum

The oracle models a correction's first interval with its own variables, powers weighted by the remaining time, where the sites use energies. It cannot know a feeder's first
margin, which would reveal readings, so it takes the schedule's flow as the bound where the feeder has a premium. Tests of the metered mean bound the relief from both sides.
In 210 minutes of the park with 14 load steps, 14 corrections were within 0.015% of the optimum, and every row was within 0.5 W of what its devices can do.

## Planted faults

Seven rules were broken, one at a time, in all validators of a run with a feeder limit, corrections and failing rolls: a limit 5% too high, a correction without a threat, an amendment
that changes later prices, a corrected interval that is not traded, a correction with other shifts, the district's price on a congested feeder, and a wrong cap for a feeder.
The promise checker and `audit` each caught all seven. The checker's rule for the second was added for this study.

## The week again

| Seed and commit | Intervals past a limit, of 672 | Without margins | Without both | Cost of the margins |
| --- | --- | --- | --- | --- |
| 9100, before 109b8a3 | 0 | 12 | 243 | 0.25% |
| 9300, 085c1a4 | 1, by 0.9 kW | 12 | Not run | 0.18% |
