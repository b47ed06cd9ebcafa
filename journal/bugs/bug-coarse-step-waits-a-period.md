# A coarse meter reported a step a whole period late

**Found by** a simulation with `meter_resolution_wh = 1000`, in which a site's step from 256 to 506 kW opened a solve only after 132 s.

**Causes.** The launcher skipped a minute from 8 s after the step, before such a meter has proved it. Without that skip the solve still took 78 s. A periodic reading that is due about 10 s after a step has no power bounds, since no constant power explains its span. The policy then judged the samples' noise at the largest possible power, found it small, and signed nothing until the next period.

**Fix.** Without signed bounds, the noise is judged at the latest bounds. In four runs in one process, the solve was published after 36, 27, 21 and 15 s instead of 75, 75, 21 and 15 s. With inexact meters, the launcher skips at most 4 s at a time for two minutes after a step.

**Test.** `test_step_is_reported_soon_wherever_it_falls_in_the_reading_period` in `tests/market/test_coarse_meters.py`.

## The correction still waited for a proof

With that fix, a feeder's correction came 26 to 102 s after the step. It waited until the lower bound of the feeder's meter passed the limit. A meter signs when its bounds are half as wide,
and each reading starts them anew, so the readings came after about 10, 25, 50 and 100 s.

The table has 24 runs in one process, with whole kWh and a sample age of 1 s: steps of 250, 120 and 600 kW from 900, 985 and 700 kW, under a limit of 1,000 kW.

| Option | Runs over 60 s | Longest | Lowest mean of the interval |
| --- | --- | --- | --- |
| Before | 9 | 94 s | 968 kW |
| The meter keeps its samples across a reading that only narrows the bounds | 0 | 52 s | 843 kW |
| ... and signs only after as long again | 1 | 66 s | 835 kW |
| The estimate counts if the sites' deviation is twice its error | 7 | 80 s | 968 kW |
| ... or as large as its error | 2 | 68 s | 968 kW |
| **The sites' deviation is added to the lower bound, up to the estimate** | 0 | 46 s | 968 kW |

Kept samples failed because a correction is itself a step: the bounds from before it looked like relief that had not come, and it was bought twice.

**Cost.** A step from 700 to 970 kW, which needs no relief, started corrections in 5 of 8 runs, and none before. They returned the relief: the lowest mean was 963 kW instead of 968.
Steps of 25 and 85 kW to 985 kW, and a constant flow, start none. An excess within the estimate's own error still waits for narrower bounds.

**Test.** `test_correction_follows_a_step_within_60_s`.
