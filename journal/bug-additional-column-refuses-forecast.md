# A valid forecast is refused for an additional column

**Found by:** the sites tester, a model

**Symptom:** A forecast with local times is refused if its `utc_offset` is in minutes or seconds, or if its zone cells
name the standard offset in summer. A single row is refused beside an unrelated date such as `contract end`.

**Cause:** The checks of [zone cells](bug-time-cells-ignored.md) and [end dates](bug-stated-end-date-ignored.md) take
these cells for the row's offset in hours and for its end.

**Fix:** Open, and none was attempted. Remove the column, or for a zone declare the file's `timezone`.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_with_an_additional_time_column_is_accepted`, which is
expected to fail.
