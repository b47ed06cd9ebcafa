# A late trip with its late return overfilled a store

**Found by:** the clients tester, a model.

**Symptom:** An outage of one minute was reported 11 minutes after its end. The set-points then took a battery of 100
kWh to 174.

**Cause:** The trip counted from its own time, but the return from its arrival, although the set-point had never been
withdrawn.

**Fix:** The set-points between a trip and its report are stored, and apply again from the time of the return.

**Test:** `tests/site/test_control_faults.py`,
`test_device_that_returns_before_its_trip_is_known_follows_its_set_point`.

**Cost:** None measured.
