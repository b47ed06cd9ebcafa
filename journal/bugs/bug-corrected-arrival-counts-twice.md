# A corrected arrival counted recent energy twice

**Found by:** the second plans tester, a model.

**Symptom:** A vehicle that lacked 74.5 kWh got 46.4.

**Cause:** The energy up to the present was recorded at the time of the last measurement.

**Fix:** It is recorded at the present.

**Test:** `tests/site/test_control_faults.py`, `test_corrected_arrival_counts_the_energy_since_the_measurement_once`.

**Cost:** None measured.
