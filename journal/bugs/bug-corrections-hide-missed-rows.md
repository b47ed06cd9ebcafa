# Corrections hid missed rows

**Found by:** the credit tester, a model.

**Symptom:** A stopped, silent plant kept its 400 kW in every plan, and every interval needed a correction.

**Cause:** The correction traded the row down to the meter, so settlement counted no miss.

**Fix:** The row before the first correction is tested too. It is missed if the meter shows less than half of it, both with and without the changes that the corrections ordered.

**Cost:** Two arrays in the state per corrected, unsettled interval.

**Test:** `tests/market/test_standby_plant.py`, `test_plant_without_output_loses_its_rows_despite_corrections[silent]`.
