# The repeated day was an hour off after a clock change

**Found by** the files tester, a model.

**How it showed.** A shift from 08:00 was planned from 09:00.

**Cause.** 96 intervals were repeated, and not a local day.

**Fix.** The repetition keeps the local time. Solar output and ambient temperature keep repeating by the sun.

**Cost.** None.

**Test.** `test_repeated_day_keeps_its_local_times_after_a_clock_change` in `tests/deployment/test_forecast_updates.py`.
