# A trip that was reported after the quarter-hour counted only from then

**Found by:** the clients tester, a model.

**Symptom:** The set-points took a battery from its reported 13 kWh to -87 kWh.

**Cause:** The state was recorded at its time, but the outage began in the present interval, so the model charged in
between.

**Fix:** The effect of the set-points that were issued after the trip is subtracted from the present state, and they
count as 0 for any late measurement.

**Failed attempts:** Beginning the outage in the trip's interval discarded a late measurement that had been advanced to
the present. The meters tester, a model, found that; see `test_late_trip_keeps_the_late_measurement_before_it`.
Computing the effect from the present state failed for a full or empty store.

**Test:** `tests/site/test_control_faults.py`, `test_trip_counts_from_its_time_whenever_it_is_reported`.

**Cost:** None measured.
