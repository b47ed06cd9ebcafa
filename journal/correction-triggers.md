# When a correction opens

## Problem
One load step of a live run got no correction, and its logs were gone. Sixteen steps at one offset were also too few for a p99.

## What hid a step
Pairs of steps, 1 to 12 s apart, were run in one process. With 4 to 6 s between them, the limit was corrected again every minute for most of the interval. The run that was lost had
the same shape: its second step came just as the first one's correction took effect.

| Cause | How it was found | Change |
| --- | --- | --- |
| A site's reading was ignored if its span began before a correction. An inflexible site then signs nothing for a minute, and that span began before the next correction. | The pairs | Only the site's own change of set-points is explained away. |
| A step cancelled a correction at the limit's meter, which therefore signed nothing. | Reasoned; then in the first minute of a live run | After 10 s the meter counts as unchanged, as far as the sites' deviations explain it. |
| A limit had 12 corrections per interval. | Reading the code | An allowance, as for drift |
| A correction cleared the outlook of a step that came during its solve, so that step got no drift solve either. | Reading the code | What was not traded stays in the outlook. |
| The limit's meter spent its allowance for steps below 50 kW, and then reported 20 s means. | Series of steps in one process | It has no allowance, and reports 0.25% rather than 0.75%. |
| A site's reading opened a drift solve one block before the limit's meter opened the correction. | In about half of the live steps; it doubled their time | The drift solve gives way for 4 s, or until the 10 s above have passed. |

## A reading that straddles a correction
Such a span shows some mix of the old and the new set-points.

| Rule | Result |
| --- | --- |
| Wait for a span after the correction | A second step took up to 15 s, with solves of 2 s. |
| Act at once on the least that the span implies | Each partial correction mixed the next span. One step took five corrections and 18 s. |
| Act at once only on spans that end before the correction, where the result is exact | At most 11 s in the pairs. But a live step 22 s before its interval's end was missed, behind a correction of a fifth of its size. |
| ... and on a mixed span whose excess outweighs the doubt | In use |

Two rules for the silent meter were too strict. Requiring the sites' sum to pass the limit hid every step smaller than the losses. Adding the sites' deviations to the least that the meter implies
subtracted the relief of earlier corrections, but not the steps that had cancelled them. The bound is now the flow at which a correction aims, plus those deviations.

The sites' meters are not believed before the 10 s, although that would be faster. A liar could otherwise double each real correction.

## Each change's gain
The steps of `benchmarks.corrections` ran in one process, in a district of three sites with 0.1 s per round. Each is timed until the true flows keep the interval's mean within 100.25% of the limit,
which is stricter than the first change of set-points. The first three rows have 349 steps, and the others 700.

| After | Median / p99 / maximum, in seconds |
| --- | --- |
| The first four changes, and a drift solve that gives way for 4 s | 9.2 / 31 / 34 |
| The bound for a silent meter | 8.7 / 26 / 31 |
| No allowance for the limit's meter | 7.1 / 18 / 23 |
| The longer wait of a drift solve, and the rule for mixed spans | 7.5 / 19 / 32 |
| 0.25% for the limit's meter | 5.6 / 13 / 16 |

The last change has a cost. The limit's meter now often reports a small step before the site's meter does, and the site's reading then opens a drift solve: about 25 in an interval of 43 steps,
against 10. A check meter on a fluctuating feeder may also sign every 4 s, which was not measured at size.

A site's false meter can make the drift solves of a district at its limit wait those seconds. Cancelling a running solve for a correction would avoid the wait, but would put the check into every round,
and could starve the other solves. It was not built.

## The end of an interval
Corrections used to stop 33 s before the end, because the guard of 0.25% alone then needs 7.5% of the limit in power. The guard now shrinks over the last 45 s, and corrections stop at 13 s. With the time to
see it, a step in about the last 20 s is never corrected in its interval, and adds up to 2.2% of its size to the mean.

## Live agents
`python -m benchmarks.corrections` had 31 validators, ten of them faulty. The park's 26 agents and all validators shared one machine of 8 cores, where a correction takes up to 5 s. The 400 agents and their validators
had eight such machines. A first attempt with two parks per machine was useless, since solves took up to 13 s.

| Commit | District, limit and faults | Steps | Median / slowest, in seconds | Metered mean and limit, in kW |
| --- | --- | --- | --- | --- |
| d50217c | Park, grid, mixed | 50 | 7.6 / 16.6 | 1,062 of 1,066 |
| d50217c | Park, feeder, mixed | 41 | 8.4 / 31.7 | 871 of 872 |
| d50217c | Park, grid, readings censored | 43 | 7.8 / 16.1, and one missed | 1,074 of 1,066 |
| 8687f59 | 400 sites, grid, mixed | 41 | 7.4 / 16.9 | 26,540 of 26,572 |
| Final rules | Park, grid, mixed | 42 | 6.6 / 13.6 | 1,065 of 1,066 |
| Final rules | Park, feeder, readings censored | 44 | 6.1 / 13.5 | 870 of 872 |
| Final rules | Park, grid, delaying leaders | 44 | 6.7 / 17.7 | 1,063 of 1,066 |

The 31.7 s was probably a residual below the limit's meter's 0.75%, and the miss is the one in the table of mixed spans. Both rules changed after those runs; the 400 agents were not run again.
The faults last 121 of every 131 s, and no step is in an interval's last 20 s.
