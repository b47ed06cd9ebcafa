# A column of ends with an unrelated name was ignored

**Found by:** the clients tester, a model.

**Symptom:** A limit for two hours under the header `timestamp,valid_until` was confirmed, and held for 15 minutes.

**Cause:** The [earlier fix](bug-stated-range-is-cut.md) took only a column that was named like that of the starts.

**Fix:** Any column of ends counts, and the name only chooses among several. A label such as `Hour ending` does not
count.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_that_would_end_before_its_stated_end_is_refused`.

**Cost:** A file with an unrelated column of end times is refused.

**Second fix:** The plans tester, a model, found that `endtime`, `stop`, `till` and `expires` were not known, and that
`start_local,end_utc` was refused. Leaving out every pair of names with two zone words ignored further ends, so offsets are
now compared. Only times without offsets, in columns of different zones, are left out.
