# A coarse meter reported a step a whole period late

**Found by** a simulation with `meter_resolution_wh = 1000`, in which a site's step from 256 to 506 kW opened a solve only after 132 s.

**Causes.** The launcher skipped a minute from 8 s after the step, before such a meter has proved it. Without that skip the solve still took 78 s. A periodic reading that is due about 10 s after a step has no power bounds, since no constant power explains its span. The policy then judged the samples' noise at the largest possible power, found it small, and signed nothing until the next period.

**Fix.** Without signed bounds, the noise is judged at the latest bounds. In four runs in one process, the solve was published after 36, 27, 21 and 15 s instead of 75, 75, 21 and 15 s. With inexact meters, the launcher skips at most 4 s at a time for two minutes after a step.

**Test.** `test_step_is_reported_soon_wherever_it_falls_in_the_reading_period` in `tests/market/test_coarse_meters.py`.
