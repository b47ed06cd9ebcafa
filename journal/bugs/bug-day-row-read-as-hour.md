# A row of 25 hours was applied for one hour

**Found by** the bills tester, a model. The comparison of a stated end's offset with its start's had introduced it.

**How it showed.** An import limit of 300 kW from 11:00+01:00 until 11:00Z on the next day was confirmed. After one hour the plan imported 450 kW. A row for the whole day on which clocks go back has the same form.

**Cause.** If the offsets differed, the duration was taken modulo one day.

**Fix.** Such timestamps are parsed and subtracted, so the row is refused (`profile_times.py`).

**Test.** `tests/deployment/test_forecast_updates.py`, `test_row_that_would_end_before_its_stated_end_is_refused`.
