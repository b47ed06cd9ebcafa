# A forecast lost everything after its 14th day

**Found by** the files tester, a model.

**How it showed.** A month's forecast was confirmed, and day 17 was planned from day 14.

**Cause.** The store cut each column silently.

**Fix.** It keeps up to 400 days, and refuses more.

**Cost.** Each update rewrites the whole stored forecast, which is as long as the longest one sent.

**Test.** `test_long_forecast_is_kept_whole_or_refused` in `tests/deployment/test_forecast_updates.py`.
