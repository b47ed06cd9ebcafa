# A first load forecast can be 20% low until the next bill

**Found by** [the new-user trial](../hub-trial.md).

**How it showed.** A meter that began 2:40 into an interval gave a first forecast of 296 kW for a load of 360 kW.

**Cause.** A bill counts as measured if a reading lies within 3 minutes of each boundary. The time before the first reading is filled from the row, which is 0 for a site without a forecast.
The agent divides the bill's energy by the whole interval.

**Still open.** A bill does not state the time that its readings cover, and a meter may submit them without the agent. No option below was built.

| Option | Cost |
| --- | --- |
| The bill states the covered time, or is estimated if it has no reading before its start | A change of the market's rules. It is the fix of the cause. |
| The agent searches the blocks for its meter's first reading | One read for each block of those 3 minutes |
| The agent skips the first measured bill | Every new site bids 15 minutes later |

A `history` input, a forecast or the load's own `power_kw` avoids it.

**Test.** `test_first_load_forecast_is_the_power_since_the_first_reading` is expected to fail for 160 s, with 292 kW.
