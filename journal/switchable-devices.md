# A site's switchable devices

Real plant could not follow the convex plans: in a trial, a standby engine got 24 of 24 running set-points below its minimum load, and a three-hour batch ran in 15 pieces.
[docs/commitment.md](../docs/commitment.md) has the rules. This entry has the site's side of the decision, and [commitment.md](commitment.md) the market's.

## One rule for every set-point

A site makes plans in six ways: a bid, a correction, a held row, a cut row, its fallback and local control. Any of them can also be stale when it is adopted. Making each right does not make the sequence
right, so every set-point also passes `limit_controls`, which knows only the device's state. The property test checks both: plant with its own interlocks must refuse nothing, and a fresh plan must pass unchanged, or the
limit would hide a wrong plan. 1,000 seeds of 20 events passed. Of six planted defects, the 24 seeds in the suite caught four, and the other two now have tests of their own.

| The state | Result |
| --- | --- |
| The last output alone, as for a generator | It cannot hold a time. |
| The time of the last switch, as a fraction of an interval | Not built. A correction's set-point arrives seconds before or after its planned start, so a later one could stop a unit seconds early. |
| Whole intervals, and whether the present one has begun (**chosen**) | A switch within an interval counts from its end. That costs up to 15 minutes of running, and needs no tolerance. |

A wrong guess was that the plan in force tells which switches have happened. During an override it does not: the agent saw a start in each interval, and so a down time that never ended.

## Limits of the site

The dynamic program sees no connection limit, trading range or store. Of 204 random sites with a connection of 80% of their size, 74 got a pattern that broke a limit. Rounding again at higher penalties cannot prove that
no pattern fits, so HiGHS searches all of the site's patterns instead, with the same costs. It found a solution for all 74, in 0.13 s in the median and 0.33 s at most. Sixteen units behind a supply limit of 0 take up to its limit of 2 s.

## Rounding

Each row is the change of a first solve's cost, in percent of the absolute cost terms, with its standard error. It is over 60 districts of each kind: generated ones of 6 to 24 sites, hard parks, and random mixes.

| Option | Generated | Parks | Random | Remark |
| --- | --- | --- | --- | --- |
| Fractional on and start variables in the relaxation | -0.15 ± 0.15 | +0.07 ± 0.09 | -0.01 | +0.19 ± 0.15 on 120 other generated ones, and 57% more CPU time |
| A start's cost spread over 12 intervals in the relaxation | +0.10 ± 0.09 | +0.12 ± 0.08 | -0.05 ± 0.04 | |
| Five candidate patterns, judged by the site's whole cost | -0.17 ± 0.15 | 0.00 | -0.03 | -0.01 ± 0.01 on the 120 |
| Four times the increase cost for a batch | 0.00 | 0.00 | 0.00 | |
| Twice the increase cost | 0.00 | +0.09 ± 0.20 | 0.00 | |
| The market's prices instead of the site's own | 0.00 | +0.02 | 0.00 | Own prices stay, since local control has no others |
| All of a site's devices at once | 0.00 | +0.02 | 0.00 | Steps stay, so that a site's identical units differ |

The first sample made the first and third option look like gains. Both were one or two outliers. None was adopted.

One step for each device took 8.1 s for a site of 63 units, since each solution takes 0.1 s there. Steps of a third of the remaining devices take 1.9 s. That site still needs 8 s to follow a row that it cannot reach.

## Scarce energy

With nested feeders, plans cost up to 18% more than HiGHS's. Stores spread a feeder's shortage over 50 intervals, at 2 to 15% of a standby engine's rating, so the engine rounded to off. The repair then started it in all 50: it
valued the surplus at the relaxed price, which was the engine's own cost. The optimum had one run of 14 intervals.

The columns are changes as above. *Nested* is 24 districts of 12 to 30 sites, and the last column is the mean above HiGHS's plan for the eight seeds from 906001, which was 6.7%.

| Option | Nested | Generated | Parks | Random | Eight seeds |
| --- | --- | --- | --- | --- | --- |
| A pattern must supply the relaxed energy | -3.2 | | | | 6.0 |
| A repair values a new run's output at the day's low prices | -0.8 | +0.03 | +0.18 | +0.03 | 7.1 |
| Both | -3.5 | +0.13 | +0.41 | +0.87 | 2.6 |
| Both, only at scarce prices | -3.3 | -0.14 | -0.09 | 0.00 | 3.3 |
| Both, only at scarce prices and below the minimum load, by adding shortest runs (**chosen**) | -2.1 | -0.06 | -0.08 | 0.00 | 2.9 |
| A repair's turn adds only the energy of the excess | -1.0 | | | | 5.9 |
| The first option, and excess prices up to the scarce price only | -3.3 | | | | 6.0 |

The first option alone found nearly the optimal pattern, and the repair then destroyed it. The fourth was better on nested feeders, but forced a start at a loss on a unit that merely took a tariff's peak, and jumped from no
run to the whole period where the output was flat. [Some misses remain](bugs/bug-rounding-misses-cost-target.md).

## Reports of a start or stop

Taking every `is_on` at its word would keep a slow engine from ever starting: its first report says off, which begins a down time. So a report that differs is ignored for ten minutes after a switch, unless one has confirmed that.
A measured power counts only as a start, since a heat pump that defrosts or a batch between two steps draws nothing.

## Own optimizers

`start_stage` takes nothing that changes between rounds. With the request's prices as an argument, a commitment that is slower than a round would be started anew in each, and never be used.
