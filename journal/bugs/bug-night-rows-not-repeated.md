# A file for today lost its night rows

**Found by:** the sites tester, a model.

**Symptom:** A bakery sent today's file at 09:05. Its ovens were scheduled at 20 kW instead of 240 in the next night, with
no warning.

**Cause:** The fix for [placeholders](bug-past-placeholder-planned.md) dropped each past row outside the range of the later
rows.

**Fix:** That rule is undone, so past rows are repeated as in 0.2.0. A test's fixture that had been adapted to the rule is
restored.

**Cost:** The bug of the placeholders is open again.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_past_rows_outside_the_range_of_later_rows_are_repeated`, and
`tests/deployment/test_live_site.py`, `test_short_forecasts_are_completed_and_continue_each_other`.
