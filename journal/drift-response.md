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

A fixed share fails because the noise depends on the largest sites, not on the total. The adaptive
threshold is in use; it ended at 128 kWh for 400 sites, which a 2 MW step passes in 4 minutes. Its samples
are clipped at the threshold, so that a real step hardly raises it. Only drift since the last solve
triggers; otherwise drift that the 5% cap carries would trigger for ever.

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
