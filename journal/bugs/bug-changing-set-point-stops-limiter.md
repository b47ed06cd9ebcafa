# A set-point that kept changing stopped the limiter

**Found by:** The clients tester, a model.

**Symptom:** A nearly empty heat store reported every 2 s. The site stayed at 450 of 300 kW, without a problem.

**Cause:** Any change of any set-point restarted the wait for the meter.

**Fix:** Only a material change of an electrical device is awaited, and the wait between two steps is bounded.

**Test:** `tests/site/test_limit_loop.py`, `test_set_point_that_keeps_changing_does_not_stop_the_steps`.

**Cost:** None.
