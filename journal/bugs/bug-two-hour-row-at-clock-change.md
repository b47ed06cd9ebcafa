# A row of two hours held for one near a clock change

**Found by:** the clients tester, a model

**Symptom:** The row was confirmed, although its offsets settled its duration.

**Cause:** An error of one hour in the last row was excused at any clock change.

**Fix:** It is excused only without offsets.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_that_would_end_before_its_stated_end_is_refused`

**Cost:** None.
