# A vehicle's extreme time ended the agent at every start

**Found by:** The clients tester, a model.

**Symptom:** A departure of `9999-12-31T23:59:59.999999Z` was stored, and the next plan raised `ValueError`.

**Cause:** Rounded to milliseconds, or converted to UTC, such a time is outside the years that `datetime` has.

**Fix:** The conversion from milliseconds clamps to those years, so the input is planned, and a record that has one starts.

**Test:** `tests/site/test_extreme_times.py`.

**Cost:** None.
