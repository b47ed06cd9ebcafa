# Rows in a repeated hour applied an hour early

**Found by:** the clients tester, a model.

**Symptom:** A limit for the second 01:00 of an autumn night applied at the first, although its zone cells said GMT. A
forecast that began within that hour was refused for missing rows.

**Cause:** A local time counted as the later one only if an earlier row had it too.

**Fix:** Zone cells settle the hour. For a file that begins within it, so does the order of its rows. Rows that could
all be in either hour are refused.

**Cost:** None.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_zone_cells_settle_rows_within_a_repeated_hour` and the
tests beside it.
