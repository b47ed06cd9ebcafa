# A meter's wrong sign made the limiter raise an excess

**Found by:** The tester of public reports, a model, from a report on a meter whose export register is negative.

**Symptom:** At an export of 80 kW and a limit of 50, the battery discharged 150 kW more. A register map without both energy registers kept any wrong sign.

**Cause:** A falling export register voted as a draw, and nothing compared the meter with the limiter's own steps.

**Fix:** Only rising registers vote. The meter's response to each step then confirms or reverses the sign, and steps are small until a map without registers has passed that test; see [the design](../limiter-feedback.md).

**Test:** `tests/deployment/test_local_meter.py`, `test_register_that_counts_downwards_does_not_reverse_the_sign`, and `tests/site/test_limit_loop.py`, `test_meter_with_the_wrong_sign_costs_one_small_step`.

**Cost:** With such a map, the first reaction after each start takes one more step, about 7 s.
