# Credit sheds load in a correction

**Found by:** the tester of the bid ranges, a model.

**Symptom:** A standby plant of 1,000 kW had little credit. After a load step of 400 kW, the correction held it at its bid range and shed load at 20 per kWh. The plant's cost was 0.25.

**Cause:** A correction keeps the extensions in force, but is not retried with wider ranges.

**Still open:** No fix was tried. Each retry would delay the relief of a threatened limit. The next ordinary solve can widen the range for the later intervals.

**Test:** `tests/market/test_standby_plant.py`, `test_credit_sheds_no_load_in_a_correction`, which is expected to fail.
