# A trip that was reported after the quarter-hour counted only from then

**Found by:** the clients tester, a model.

**Symptom:** The set-points took a battery from its reported 13 kWh to -87 kWh.

**Cause:** The state was recorded at its time, but the outage began in the present interval, so the model charged in
between.

**Fix:** The outage begins in the trip's interval, or in that of a later measurement. The set-points that were issued
after the trip no longer advance a late measurement.

**Test:** `tests/site/test_control_faults.py`, `test_trip_counts_from_its_time_whenever_it_is_reported`.

**Cost:** None measured.
