# A repaired standby plant could not end a shortage

**Found by:** the credit tester, a model.

**Symptom:** A standby plant failed before its first run. After the repair it could bid 10 of 1,000 kW, so a feasible
district shed load or got no plan.

**Cause:** The buy-back had used up its credit, and its meter had shown no equipment. Retries widened no range of such a
site, since it may be a shell.

**Fix:** The two have the same entries, and credit must not stop the planning. Retries now widen the range of every site
without a case or a suspension.

**Cost:** A shell without credit can again sell in a shortage. A withdrawal is charged, and a default is unwound.

**Test:** `tests/market/test_standby_plant.py`, `test_repaired_standby_plant_without_credit_ends_a_shortage`.
