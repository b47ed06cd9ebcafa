# A first load forecast can be 20% low until the next bill

**Found by** [the new-user trial](../hub-trial.md).

**How it showed.** A meter that began 2:40 into an interval gave a first forecast of 296 kW for a load of 360 kW.

**Cause.** A bill counts as measured if a reading lies within 3 minutes of each boundary. The time before the first reading is filled from the row, which is 0 for a site without a forecast.
The agent divides the bill's energy by the whole interval.

**Fix.** A measured bill states in `extrapolated_ms` for how long the row has stood in for readings, at either end. The agent takes the deviation from the row as that of the other time. A meter may submit its readings without the agent, so only the bill can tell it.

| Option | Cost |
| --- | --- |
| The bill states the covered time (chosen) | One more field, which is empty in almost all bills |
| The bill is estimated if it has no reading before its start | A fifth of the new sites bid 15 minutes later, and the gap checks lose that interval |
| The agent searches the blocks for its meter's first reading | One read for each block of those 3 minutes |
| The agent skips the first measured bill | Every new site bids 15 minutes later |

**Test.** `test_first_load_forecast_is_the_power_since_the_first_reading` had 292 kW for 160 s.
