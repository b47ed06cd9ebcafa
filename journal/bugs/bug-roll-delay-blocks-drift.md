# A long roll delay delayed drift solves

**Found by:** the solves tester, a model.

**Symptom:** With `roll_delay_ms = 100000`, a load step 15 s after a boundary was planned after 86 s.

**Cause:** `get_next_solve` left all drift and requests after a boundary to the roll.

**Fix:** Due drift or a request brings the roll forward, to 6 s after the boundary at the earliest.

**Cost:** None with the default delay.

**Test:** `tests/market/test_imposed_limits.py`, `test_roll_delay_does_not_delay_drift`.
