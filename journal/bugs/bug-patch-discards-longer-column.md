# A short forecast discarded the rest of a longer column

**Found by:** the clients tester, a model.

**Symptom:** Loads were known for three days and prices until midnight. After any shorter file, a row of the next day
went from 24 to 240 kW.

**Cause:** The store kept one end for all columns, the earliest, and repeated the last day beyond it.

**Fix:** Each column has its own end. A stored forecast of an earlier release has its one end in all columns.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_patch_keeps_each_column_to_its_own_end`.

**Cost:** None measured.
