# A small step back repeated a whole interval

**Found by:** the clients tester, a model.

**Symptom:** The clocks were set back by 25 s across a quarter-hour. The model then had 200 kWh where the battery had
100.

**Cause:** The latest measurement was moved to the start of the earlier interval.

**Fix:** It is moved to the present time.

**Test:** `tests/site/test_control_faults.py`, `test_measurement_counts_once_after_a_step_back_across_a_boundary`. It
had expected the wrong figure.

**Cost:** None measured.
