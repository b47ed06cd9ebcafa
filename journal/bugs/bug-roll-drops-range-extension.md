# A roll dropped the current interval's range extension

**Found by:** the credit tester, a model.

**Symptom:** In a peak's last interval, a correction shed load at 20 per kWh while a plant that costs 0.25 had spare capacity.

**Cause:** The roll for the later intervals needed no extension, and overwrote the stored one.

**Fix:** The state keeps the extensions of the last plan and of the current interval's plan. A correction gets the larger.

**Cost:** None known.

**Test:** `tests/market/test_standby_plant.py`, `test_range_extension_outlasts_a_roll_and_a_correction`.
