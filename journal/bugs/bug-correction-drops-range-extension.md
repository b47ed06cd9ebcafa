# A correction dropped a range extension

**Found by:** the credit tester, a model.

**Symptom:** A correction for a load step lowered a running standby plant's row from 400 to 24 kW.

**Cause:** An extension lasted for one solve. A correction began with the ranges that credit covers, and has no retry that
widens them.

**Fix:** The state keeps the extensions of the last plan for a whole day. A correction's ranges include them and the rows in
force, except for a site with a case or a suspension.

**Cost:** Up to three more arrays of ranges in the state.

**Test:** `tests/market/test_standby_plant.py`, `test_correction_keeps_a_range_extension`.
