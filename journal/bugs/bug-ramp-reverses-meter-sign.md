# A ramp reversed the local meter's correct sign

**Found by:** By the equipment tester, a model, after the first fix.

**Symptom:** A solar ramp during the limiter's first step reversed the sign. The export of 400 kW then read as a draw within the limit, so no step followed.

**Cause:** I assumed that the next step always tests a reversal, but that test is inconclusive while the ramp lasts.

**Fix:** A reversal that the next step does not confirm is undone.

**Test:** `tests/site/test_limit_loop.py`, `test_ramp_during_a_step_does_not_reverse_the_sign_for_good`.

**Cost:** A meter with the wrong sign costs a further small step if the load moves during the second test.
