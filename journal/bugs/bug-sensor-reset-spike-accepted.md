# A jump from -24 to 0 C passed the spike check

**Found by:** a second clients tester, a model.

**Symptom:** The freezer ran at full power.

**Cause:** Every value within 20 K of the comfort band counted as a return to it.

**Fix:** Only one that is nearer to the band than the previous value does.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_sensor_that_resets_to_a_value_near_the_band_is_a_spike`.
