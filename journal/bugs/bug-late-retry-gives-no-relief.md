# A correction's retry late in the interval gave no relief

**Found by** the corrections tester, a model, in one process.

**Symptom.** A process could shed 390 kW. After a step of 700 kW, 18 s before the interval's end, it shed nothing, and the feeder carried 1,004 of 1,000 kW.
Other retries failed three times, or published a price of 20.

**Cause.** A retry has less of the interval left. After an infeasible attempt it ignored that, and was infeasible again. After one that
[balanced at the maximum price](bug-short-correction-sets-price.md), it scaled its whole share by the time, although the room below the limit does not shrink.

**Fix.** Each retry takes off the part of the attempt's relief that the elapsed time has used up. That feeder now carries 1,000.4 kW.

**Cost.** Where the first retry was feasible anyway, it left up to 1.4 kW more in the mean.

**Test.** `tests/market/test_correction_grid_limit.py`, `test_retry_late_in_the_interval_uses_the_relief_that_is_left`.
