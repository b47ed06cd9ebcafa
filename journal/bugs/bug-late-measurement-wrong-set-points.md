# A late measurement was advanced along set-points that were not in force

**Found by:** the clients tester, a model, by reading; a property test then showed it.

**Symptom:** After a true measurement that was some minutes old, the model of a battery or a vehicle was off by over 10 kWh,
in 28 of 80 random runs of the test.

**Cause:** The state was projected from its time with the present plan, although a correction, an override or an outage had
come since. After a restart, a state of the previous interval counted as that of the current one's start.

**Fix:** Each device's record keeps the set-points that were issued since its latest measurement, for at most 15 minutes. A
measurement is advanced along them to the present.

**Cost:** Up to 64 short entries per store, zone or window in `devices.json`.

**Test:** `tests/site/test_physics.py`, `test_devices_that_follow_their_set_points_keep_their_limits`.
