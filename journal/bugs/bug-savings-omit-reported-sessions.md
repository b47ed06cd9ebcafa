# `site savings` left out reported charging sessions

**Found by:** the clients tester, a model.

**Symptom:** It printed a loss of 40 where the true saving was 0.

**Cause:** A day was stored with the device file's sessions, so only the cost in the district had the reported ones.

**Fix:** It is stored with the devices that its row was planned from.

**Cost:** Days that are already stored keep their error.

**Test:** `tests/site/test_savings.py`, `test_day_is_stored_with_the_reported_sessions`.
