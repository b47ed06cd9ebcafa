# Drift response

## Problem
Drift must move real load, in districts of 2 to 4,000 sites, without a solve on every bit of noise and
without one meter steering the target.

## Sign, and whether it is physical
All rows sum to the shift, and the grid connection pays for leaving its row, so excess draw needs a negative
shift. On the 400-site winter reference district, a 2 MW step for 45 minutes (1,500 kWh) triggered a solve
after 3 minutes. By minute 200, 1,498.1 kWh were repaid, the grid's meter showed 1,497.6, and nothing was
written off. Drift solves took 11-21 rounds.

The grid's meter minus its *current* row always equals the shift, even when the grid absorbs it on paper. So
the reported figure compares with the row of the last unshifted plan. In a noisy 12-site district that
figure was 34-109% of the repaid energy over 30 days; the shifts there are about as large as the 10 kW tolerance.

## Threshold
Intervals of 96 in which honest noise (3% forecast error, 1.5% gain error) passed the threshold:

| Sites | 0.5% of draw, at least 5 kWh | The same, or 4 times the running mean of absolute drift |
| --- | --- | --- |
| 1 | 3 | 2 |
| 12 | 83 | 10 |
| 400 | 40 | 7 |

A fixed share fails because the noise depends on the largest sites, not on the total. Only drift since the
last solve triggers; otherwise drift that the 5% cap carries would trigger for ever.

**The adaptive threshold learned the disturbances.** Its samples were clipped at the threshold, which I took to
mean that a real step hardly raises it. But a clipped sample is four times the mean, so a step in every interval
raises it by 3/8 per interval. The re-solve benchmark showed it: 13 of its 300 solves were drift solves. A lying
meter could do the same. And even the unraised threshold, 128 kWh at 400 sites, takes a 2 MW step 4 minutes.

| Change | Reason |
| --- | --- |
| The adaptive part is at most 10% of the root sum of squares of the sites' draws | That is how independent errors add. A cap of 5% of the total, like the shift's, would be 3 MW. Using it as the threshold, with no adaptation, would make a quiet district as deaf as a noisy one. |
| The threshold also applies to power: the sum of each meter's deviation between its last two readings | Energy needs minutes. The power must also have changed since the last solve, or a lasting step would trigger twice per spacing. |
| ... but only once there are 5 kWh to spread | An earlier solve would have no shift, and would use up the rate limit. |
| A step may come one spacing early | Otherwise a solve for noise delays a real step by up to 300 s. The long-run rate is unchanged. |
| Simulated meters read at a step of 20 kW, and 10 and 50 s later | One reading after 5 s averaged the step with up to 60 s of the old power, and showed a fifth of it. |
| A follow-up solve 65 s before the interval ends | Found by a test: with solves at minutes 1, 6 and 11 of a 12-minute step, the next interval repaid 74% of its share, since a roll cannot shift the interval that has begun. The old trigger had passed by luck of timing. |

One process, generated winter district with seed 7, 3% forecast error. The step is 2 MW at 400 sites and 400 kW at
12, for 4 minutes of every interval. 540 s is the next roll.

| | Before | Power trigger and cap | With the follow-up |
| --- | --- | --- | --- |
| 400 sites: step to solve, median / maximum of 24 | 540 / 540 s | 10 / 50 s | 10 / 50 s |
| 12 sites: the same, of 48 | 540 / 540 s | 50 / 180 s | 50 / 180 s |
| 400 sites, noise only: drift solves in intervals 1-16 / 17-32 | 5 / 0 | 7 / 0 | 10 / 0 |
| 12 sites, noise only: in intervals 1-48 / 49-96 | 5 / 0 | 6 / 1 | 7 / 2 |

The slow cases at 12 sites are those in which noise of the other sign keeps the net drift under 5 kWh; that run
looked only once a minute after the first. A step's readings can reach the ledger in two blocks, and the second
part then counts as another step: at 4,000 sites one step caused solves at 6.1 and 7.1 minutes.

## Spreading
Spreading the whole balance again at every solve would repay 1/8 of the remainder per interval and never
finish. Each solve instead adds only new drift to the shifts in force. The unit is the quarter Wh, 1 W for one
interval, so shares are exact integers.

## Cap per meter
These were reasoned through, and only the last was built.

| Option | Why not |
| --- | --- |
| Clip each interval at 2% of draw | Writes off a third of a 2 MW step in a 65 MW district |
| A token bucket that decays by 1/8 | A liar that changes sign gets about 1.4 times the cap |
| Limit the sum of magnitudes over 9 intervals | In use. A test with constant and alternating lies reaches the cap and no more. |

The cap costs something in small districts: with steps of up to 30% of a connection for up to 10 hours, the
12-site runs wrote off a net 1.4-12.3 MWh in 30 days.

## Infeasible shifts
Dropping both markets' shifts would let an inflexible heat network cancel every electricity repayment, so
the retry drops the failed market's first. Its drift is written off, since carrying it would make every
later solve fail once.

## One rule, and no spacing
A real district waited 293 s for a solve, and a model up to 744 s. Three triggers shared one rate limit, no solve began within 60 s of
another or in an interval's last minute, and the adaptive threshold ignored 535 kW in a 17 MW district. All of it saved solves that cost a
second each. The sections above describe that design (commit 8a07f2c); the cap, the spreading and the infeasible shifts still hold.

The rule is now: unplanned drift so far, plus the change in power over 15 minutes, against 0.5% of the draw. Figures are in `docs/performance.md`.

| Question | Choice | The others |
| --- | --- | --- |
| What does a solve 4 s after a step plan? | The step's drift until the interval's end, which no later solve can prevent | The drift so far is 2 kWh of a 2 MW step, so the new schedule equals the old. That is why the old design needed a wait and a follow-up solve. Projecting a full 15 minutes would count twice what the site bids for the next interval, and trigger again every 146 s. Both were reasoned, not built. |
| Does the power survive a boundary? | No; every meter reads again 4 s later | The old deviation says little under a new schedule, and the roll would plan it for a whole interval. The price is the slowest case: a step whose reading is committed just after the boundary waits for the next one. |
| Who pays for a solve? | The largest outlooks, up to half the threshold | Charging in proportion lets 400 noisy meters trigger 400 times as often. Charging all contributors, or those up to the whole threshold, lets a liar at 99% exhaust its honest neighbours. |
| What happens without allowance? | The meter's outlook counts from when it has allowance again | A separate fallback timer would be a second rule. Leaving the meter out also keeps it from masking others. |

Planning the projection opened a hole in the cap: a liar could have a shift planned, withdraw the energy, and keep its cap. An interval
now uses the largest of the counted drift, the planned drift and their difference.

The threshold was zero until the first interval began, and the comparison was `>=`. Every reading before the founding then opened a solve,
170 in 20 s, and no allowance was charged. A test of leader rotation found it, and none of the drift tests did.

## When a meter signs
An absolute step of 20 kW cannot see 2% of the draw spread over 400 sites. With a relative threshold of 0.75%, the unreported steps sum to
at most that share, which leaves 2% - 0.75% for the threshold and an earlier offset of the other sign.

- Signing at the moment of detection mixes the old power with the new. The ledger then sees a quarter of the step, solves, and solves again.
  Signing the sample *before* the step, and another 4 s later, shows it once.
- The first version looked for steps only 4 s after any reading. A step just after a periodic reading then took 8 s to report, and 17 s to
  reach a schedule near a boundary (1 of 100 at 17 MW). It now pauses only while a follow-up reading is due.
- Registers count whole Wh, which is 900 W over 4 s. A 2% step on a 40 kW site needs a longer window, so there are five.
- A load that fluctuates would sign every 4 s. Small steps therefore spend an allowance, and without it the meter reports 20 s means, which
  also averages the noise that the ledger sees. With 5% of noise per second on every site, 400 meters still signed 257 times an hour each, and caused 220
  solves an hour. A threshold that adapts to such noise is what failed before, so it stays a parameter.

## The delay by kind of step

`python -m tests.market.drift_model` runs the real signing policy and drift rules for 400 sites and 65 MW, with a block every 2 s and
1.5 s per solve. Each step is 2% of the draw, and is timed until the end of a solve that plans at least half of it.

| Step | Steps | Median / p99 / maximum, in seconds |
| --- | --- | --- |
| On one site, at any offset | 500 | 6.5 / 7.5 / 12 |
| From 15 s before a boundary to 10 s after it | 100 | 6.5 / 13 / 13 |
| Just after a solve starts | 1,000 | 6.5 / 7 / 8 |
| In bursts of ten on one site | 1,000 | 6.5 / 8 / 12 |
| Spread over all sites; and with `--draw-mw 17` | 200; 150 | 8 / 9 / 9; 9 / 14 / 14 |
| Beside a lying meter | 200 | 6 / 7.5 / 8 |
| On a meter that has spent its allowance | 200 | 46 / 46 / 46 |

Real validators agree with it. In a `gridquorum trial` of 40 agents and 4 validators on the wall clock, 48 steps reached every site's set-points after a
median of 6 s. All took under 9 s but six, of up to 33 s, while the shared machine had six times more work than cores. In `gridquorum simulate`
with 400 sites and 31 validators on that machine, 12 steps took 5 to 11 s.

With forecast errors of 3%, the district has about two solves per interval, and a meter signs 68 readings an hour, of 163 bytes each.
**One lying meter** can add 1,944 solves a day. At 400 sites such a solve has 2.7 MB of bids and rows, or 0.36 MB compressed, which makes 0.7 GB of
archive a day. It can also send readings at any key's rate, which is 0.4 GB a day through each relay.

## One solve for one change

A needless solve costs a second at 400 sites, but at 40,000 it starts among the last one's rows and late bids. Four sources were found.

| Source | Change | Effect |
| --- | --- | --- |
| The roll opened 3 s after a boundary, and the meters' new power came at 4 s | The roll awaits every live meter, until 6 s | Drift solves in a day of the park: about 90 to 3. In the model, 17 to 11 solves in ten intervals, and 12.5 s at most for a step near a boundary. |
| After a halt, a backlog arrives as one interval per block | A meter that lags by over a minute before the interval is left out for 10 to 20 s | One solve after three hours, against 13 |
| One step's readings reach a large district's ledger in two blocks | The solve gathers for 0.1 s per 1,000 sites | Not shown to help; see below |
| A site's reading comes a block before that of the limit's meter | See [correction-triggers.md](correction-triggers.md) | |

Gathering departs from "at once", so it is 0 below 1,000 sites, and about a quarter of a solve's own time above. A common pause after any backlog would be simpler than leaving out single
meters, but one liar could then delay everybody.

In `benchmarks.resolve --sites 4000 --validators 1 --seed 9`, nine of a step's ten sites were planned together. The tenth signed 1 s later, and still opened a second solve. The simulation submits readings only
when it skips time or a solve is open, so that one came late by more than the gathering. The effect on the wall clock was not measured.

**Not solved.** A gateway that samples once a second cannot tell where in that second a step began, so up to a quarter of its first 4 s has the old power. In the model a step of 2% opens
1.0 solves, and one of 10% opens 1.7; spread over ten sites, 1.5 and 2.3. Signing the sample after the step would move that error into the longer span before it. But a large step would then
open a small correction first, and delay the real one. Sampling ten times a second should leave a tenth of the error; that was not measured.

## Rounding that became a shift

Once the roll awaited the meters, the 400-site load step's test ended with 8 to 11 kWh too much scheduled. The drift solves were the first suspect, but they had planned the step's 400 kWh
exactly. The excess came with the next roll, and heat had it too: 10 kWh were scheduled for a drift of 0.003 kWh.

That roll projects each meter's first 4 s over the whole interval, which multiplies any error by 225. The energy due in those 4 s was rounded down to a quarter Wh, so every site seemed to draw
112 W too much on average: 45 kW or 11 kWh at 400 sites, and by the same arithmetic 4.5 MW at 40,000. The power is now computed from the unrounded energy; the accounts stay in quarter Wh.
Rounding to nearest was tried first. It has no bias either, but leaves up to 450 W per site in a span of 1 s, which made one correction's trade less exact.

| One run each, in kWh | Carried electricity | Carried heat |
| --- | --- | --- |
| Rounded down | -8.9 | -10.0 |
| Rounded to nearest | 3.4 | 0.001 |
| Unrounded | 0.7 | 0.003 |

The registers' whole Wh remain. That error has no bias, should be about 1.8 kWh (one standard deviation) at 400 sites, and grows with the square root of their number. The next roll takes it back.
Ignoring a deviation of 1 Wh would remove it, but might hide small steps that are spread over all sites; it was not built.
