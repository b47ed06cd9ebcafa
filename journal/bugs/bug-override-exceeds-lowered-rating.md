# An override stayed above a lowered rating

**Found by:** the clients tester, a model, by reading.

**Symptom:** After `max_kw` was lowered from 200 to 100, an earlier override still asked for 200 kW.

**Cause:** An override was checked against the rating only when it arrived.

**Fix:** It is scaled down to the rating whenever the devices are loaded.

**Cost:** None.

**Test:** `tests/site/test_physics.py`, `test_override_follows_a_lowered_rating`.
