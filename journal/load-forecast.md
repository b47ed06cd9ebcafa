# Loads are predicted from similar days

**Problem.** A site without a forecast was planned at 0 kW, and an expired forecast made Sunday the plan for Monday. The target was an error of 12% on
SimBench's 15 commercial profiles, where the previous day has 26% and a median of four same weekdays 15%.

## The method

The error is the median profile's mean absolute error per mean load, over rolling 24-hour plans. Each row adds to the one above it.

| Method | Median | Mean |
| --- | --- | --- |
| Weighted median of the same weekdays, half-life 14 days | 15.3% | 17.1% |
| Other working days at 0.3 | 14.2% | 16.4% |
| The neighbouring quarter-hours at 0.3 | 13.9% | 16.3% |
| The last half hour's error, fading | 13.6% | 15.6% |
| Half of the last day's relative error | 13.3% | 14.8% |
| By the local clock | 13.2% | 14.5% |
| Weights by similarity to the last hours, fading over 12 hours | 12.8% | 14.2% |
| The same without fading, and a trimmed mean | 11.6% | 14.0% |
| As shipped: two intervals of delay, and a floor of 0.3 on the distance | 12.0% | 14.1% |

Leaving one part out of the last but one costs little, except the last day's error: 12.7% without it, 12.0% without the half hour's, and 11.9% without the neighbours.
On nine profiles that were not used for tuning, the error fell from 17.2% to 14.1%. The median of 15 profiles moves with one of them, so the mean is the better guide.

**Wrong guess.** A correction from the last hours was expected to reach the target. It gained 0.3 points, since it fades within a fraction of a 24-hour plan.

**What failed.** With a floor of 0.05 on the distance, a perfectly regular office got Sunday's load on Monday after one week: the earlier Saturday evening equalled the
present Sunday evening, and outweighed the weekday 8 to 1. The public profiles are too noisy to show that. A day whose own last hours are unknown now counts as the nearest.

## The measurement

| Source | Verdict |
| --- | --- |
| The bill's energy less the scheduled row | Wrong under overrides, and a corrected row already contains the deviation |
| The bill's energy less the mean of the issued set-points (chosen) | Needs no equipment and no new entry, at two intervals of delay |
| Forwarded readings | Fresher, but only for a meter that submits through its agent |

A user's past forecast rows are no measurements, and may be placeholders, so measurements have their own input.

## Faults that an independent test found

| Input | Result | Change |
| --- | --- | --- |
| No measurement for 56 days, or a clock that far ahead | The history was erased, and a day later the agent crashed with a `KeyError` | A history ends with its latest measurement, not with the clock. After four weeks it moves by whole weeks, which may be an hour off across a clock change |
| `scale_kw` edited from 240 to 1 | A learned 220 kW became 0.9 kW | The store is in kW |
| A load that is overridden or out of service, and a residual of 10 kW | Each bill added the residual to the last prediction | Such a column is not measured |
| A column that only a curtailable load uses | A first bill of 0 kW became its set-point, which the meter then confirms | It is learned only from `history` |
| A heat load with its own boiler and no heat connection | It was measured as the boiler's set-point, which stayed at 0 | It is learned only from `history` |
| A first bill of -80 kW, or one while other devices had set-points | It was planned as the load, all day | A supply is no first guess, and set-points are subtracted while a column is missing too |
| A history of 2,500 kW behind a 900 kW connection | It was planned | It is refused beyond twice what the site can carry, and predictions are clipped |
| `1.250` among decimal commas in a history | It became a gap, or 1.25 | Its rows are checked like those of a plan |
| A history with 5-minute rows, two meters or a cumulative register | Every third row, the last meter or the register was taken for the load | They are refused |
| Hourly irradiance on a wall that faces east | A quarter-hour was off by up to 54% of the peak power | A row's mean is spread by the sun's height |
| A June day's irradiance, repeated in September | Every forecast was refused as light at night. After an edit of the position, the agent did not start | Only a file's own values are checked |

## Libraries

pvlib brings pandas, 130 MB on disk, so it is an extra and is imported only for a configured array. A price document needs 60 lines on the standard library's XML parser,
where entsoe-py would add pandas to every grid connection's agent.
