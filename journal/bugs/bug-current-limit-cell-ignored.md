# An unreadable limit of the current interval was confirmed and ignored

**Found by** the files tester, a model.

**How it showed.** `1,200` got HTTP 204, and the limit stayed at 2,000 kW.

**Cause.** Cells were checked only from the next interval on.

**Fix.** A limit's column is checked from the current interval on, also for a negative value.

**Cost.** None.

**Test.** `test_unreadable_limit_of_the_interval_in_progress_is_refused` in `tests/deployment/test_forecast_updates.py`.
