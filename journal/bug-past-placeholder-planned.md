# A placeholder in a forecast's past rows was planned for the next day

**Found by:** the operator tester, a model.

**Symptom:** 44 intervals were published at 3,999 kW instead of 400.

**Cause:** A forecast that ends within the plan is completed with the day before, which included the file's past rows,
whatever they held.

**Fix:** A past row counts only if its value is within the range of the file's later rows. Otherwise it is treated as an
empty cell.

**Failed attempts:** Ignoring all past rows lost the daily shape of a file that covers today, which a test of the clock
change showed.

**Cost:** A true past value outside that range is not repeated either; the earlier forecast or the value before it applies. A
placeholder within the range cannot be told from data.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_placeholders_in_past_rows_are_not_planned`.
