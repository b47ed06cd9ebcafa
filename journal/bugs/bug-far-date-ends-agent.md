# A forecast row in the year 9999 ended the agent

**Found by:** the clients tester, a model.

**Symptom:** It raised a ValueError, and from the inbox it did so at every start.

**Cause:** Converting the time to another zone overflowed.

**Fix:** A time in the calendar's first or last year is refused.

**Cost:** None.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_time_at_the_calendars_edge_is_refused`.
