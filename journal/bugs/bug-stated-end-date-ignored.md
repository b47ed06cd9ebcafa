# A row was confirmed, and cut short of the date of its stated end

**Found by:** the clients tester, a model

**Symptom:** An import limit for 25 hours held for one, and the schedule imported 450 kW against 300. Ends that were
only a date, in the first column, or split into date and time were cut too.

**Cause:** Any other date counted as the next day, a column of ends needed a time of day, and its index 0 counted as
none.

**Fix:** The end is read like the start, from one column or two, and its date counts in full. A row that would hold for
another time is refused.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_that_would_end_before_its_stated_end_is_refused` and
`test_row_holds_until_its_stated_end`

**Cost:** A single row beside an unrelated column of end dates is refused, with the name of that column.
