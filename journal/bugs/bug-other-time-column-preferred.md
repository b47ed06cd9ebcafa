# A date took its time of day from an unrelated column

**Found by:** the sites tester, a model

**Symptom:** A single row under `date,day,sunrise,time` applied at sunrise.

**Cause:** If no time followed the date, the first column with a time of day was taken, whatever its name.

**Fix:** A column named `time`, `start` or the like is preferred then.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_holds_until_its_stated_end`

**Cost:** None.
