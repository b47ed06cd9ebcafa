# A column of zones, or of times apart from their dates, was ignored

**Found by:** the clients tester, a model

**Symptom:** Rows marked `UTC` applied an hour early in Berlin, and a limit for 08:00 applied at midnight.

**Cause:** Only the time column's name was searched for a zone, without splitting `UTCTime`, and only the column after
the date for a time of day.

**Fix:** A date takes its time of day from any column. A row whose zone cell contradicts the default zone is refused,
and the message names `timezone`.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_holds_until_its_stated_end` and
`test_row_whose_zone_cell_contradicts_the_default_is_refused`

**Cost:** None.
