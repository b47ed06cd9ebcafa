# A row for two hours held for 15 minutes

**Found by:** the clients tester, a model.

**Symptom:** A limit for `10:00 - 12:00` was confirmed, and the schedule passed it from 10:15 on.

**Cause:** A stated duration was used only if it was 15, 30 or 60 minutes, and only in the first row. A column of ends
was not read.

**Fix:** Each row's stated end, in its cell or in a column named like that of its start, must agree with the time for
which it holds. Otherwise the file is refused with the line. In a file of one row, `10:00-12:00` is a range unless that
is an offset of the site's zone.

**Failed attempt:** Taking the next column refused exports with local and UTC columns, and excusing any error of an hour
still cut a last row. The meters tester, a model, found both; see `test_export_with_ends_is_read_across_a_clock_change`.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_that_would_end_before_its_stated_end_is_refused` and
`test_row_holds_until_its_stated_end`.

**Cost:** Such a row must be written as several.
