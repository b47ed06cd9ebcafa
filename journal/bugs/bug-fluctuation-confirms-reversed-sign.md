# A fluctuating load confirmed a reversed sign

**Found by:** By a further equipment tester, a model, after the second fix.

**Symptom:** An export that alternated between 150 and 260 kW reversed a correct sign. A later export of 400 kW at a limit of 50 kW then caused no step.

**Cause:** The load moved against a step and against its undoing, which counted as two votes.

**Fix:** A reversal whose opposite shows an excess is tested again after 30 s, and after twice as long each time. Requiring a steady load for each test would have left a wrong sign untested at a noisy site.

**Test:** `tests/site/test_limit_loop.py`, `test_fluctuating_load_does_not_reverse_the_sign_for_good`.

**Cost:** A meter that really has the wrong sign costs a step of 5% at each repeat.
