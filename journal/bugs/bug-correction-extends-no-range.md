# Credit sheds load in a correction

**Found by:** the tester of the bid ranges, a model.

**Symptom:** A standby plant of 1,000 kW had little credit. After a load step of 400 kW, the correction held it at its bid range and shed load at 20 per kWh. The plant's cost was 0.25.

**Cause:** A correction keeps the extensions in force, but is not retried with wider ranges.

**Fix:** A correction that is infeasible, or has an unusual price, is retried with wider ranges like any solve. That needs the first quarter of its time and 16 s of its interval, and leaves out sites that have missed their rows.

**Cost:** Up to three more attempts delay the relief. A correction can now buy a trusted site's supply beyond its credit.

**Test:** `tests/market/test_standby_plant.py`, `test_credit_sheds_no_load_in_a_correction`.
