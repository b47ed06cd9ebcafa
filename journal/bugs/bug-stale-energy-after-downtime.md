# A vehicle was credited with its predecessor's energy after a long downtime

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** After three days of downtime, the projection of a vehicle that had stayed for over a day began with the
52.5 kWh of an earlier one.

**Cause:** As for [the month's peak](bug-stale-peak-after-downtime.md), the projection covers only one day, and skipped
the window's end.

**Fix:** The skipped part resets a windowed load's energy unless its window goes on.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_long_downtime_keeps_the_energy_only_of_a_vehicle_that_has_stayed`.
