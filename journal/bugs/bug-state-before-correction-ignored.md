# After a correction, a measurement of the previous interval had no effect

**Found by:** a second clients tester, a model.

**Symptom:** A battery that was measured empty stayed at 100 kW.

**Cause:** The state that the correction had recorded outranked every earlier measurement.

**Fix:** A measurement discards all later recorded states, which are projections.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_late_measurement_replaces_the_states_that_were_projected_since`.
