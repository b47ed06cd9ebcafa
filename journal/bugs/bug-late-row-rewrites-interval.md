# A late row was modelled from the start of its interval

**Found by:** the clients tester, a model.

**Symptom:** An agent returned 13 minutes into a row of 400 kW. It assumed 100 kWh where the battery had 13, and its
set-points led to -87 kWh.

**Cause:** The new plan replaced that of the whole current interval.

**Fix:** The states that the earlier set-points have led to are recorded at the adoption. A large difference asks for a
solve.

**Test:** `tests/site/test_control_faults.py`, `test_late_row_applies_only_from_its_adoption`.

**Cost:** One projection per device when a row is late.
