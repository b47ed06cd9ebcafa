# One changed row of an hourly limit held for 15 minutes

**Found by** the files tester, a model.

**How it showed.** 1,000 kW were scheduled against a limit of 400 for 45 minutes.

**Cause.** The rows' duration was inferred from the update alone.

**Fix.** The stored forecast remembers its spacing. A single row on that grid gets it, and two or three rows that are further apart are refused as ambiguous.

**Cost.** `forecast.json` gains a field with a default. A forecast of an earlier release has no spacing until the next one arrives.

**Test.** `test_changed_row_holds_as_long_as_the_row_that_it_replaces` in `tests/deployment/test_forecast_updates.py`.
