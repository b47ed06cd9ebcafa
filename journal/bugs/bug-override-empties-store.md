# An override's set-points emptied a store

**Found by:** the clients tester, a model.

**Symptom:** They took 200 kWh from a store with 10 kWh available.

**Cause:** The limit looked one minute past the latest measurement, and the model ignored overrides, so the schedule after
one could empty the store too.

**Fix:** [The same projection](bug-hard-limit-expires.md) limits the override and all later set-points of the store. The
state is recorded whenever an override is replaced.

**Cost:** A store that is never measured is limited by its model.

**Test:** `tests/site/test_control_faults.py`, `test_store_that_follows_its_set_points_stays_in_its_range_under_overrides`.
