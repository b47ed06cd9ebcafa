# An outage that was reported after its expected return was not counted

**Found by:** the clients tester, a model

**Symptom:** The model had 100 kWh and the battery 20, so the set-points would have taken it to -80 kWh.

**Cause:** The controller took such a report as one of a device in service.

**Fix:** It records the trip, and then the return at the expected time.

**Test:** `tests/site/test_control_faults.py`, `test_outage_counts_also_if_it_is_reported_after_its_expected_return`

**Cost:** None.
