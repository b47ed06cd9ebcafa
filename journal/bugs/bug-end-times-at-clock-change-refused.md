# Local end times were refused when clocks go back

**Found by** the files tester, a model.

**How it showed.** 02:45, 03:00, 02:15 gave "both rows are the same instant".

**Cause.** An end was resolved like a start, for which 03:00 is not repeated.

**Fix.** The first of two equal end times is resolved from the second before it. Both conventions of exports work.

**Cost.** None.

**Test.** `test_local_end_times_across_a_clock_change` in `tests/scenario/test_profiles.py`.
