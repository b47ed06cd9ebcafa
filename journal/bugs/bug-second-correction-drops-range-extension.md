# A second correction lacked the range extension

**Found by:** the credit tester, a model.

**Symptom:** The second of two consecutive corrections kept a plant at 467 of 640 kW, and shed load at 20 per kWh.

**Cause:** A correction for a whole day stored its own extensions, of which it has none.

**Fix:** A correction leaves the stored extensions as they are.

**Cost:** None known.

**Test:** `tests/market/test_standby_plant.py`, `test_range_extension_outlasts_a_roll_and_a_correction`.
