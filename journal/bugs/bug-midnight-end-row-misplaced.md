# A last row that ends at 00:00 was moved back a day

**Found by** the files tester, a model.

**How it showed.** The day's last row kept the earlier forecast.

**Cause.** Its date is that of the interval's start.

**Fix.** An end at 00:00 beside the last hour of the same date is the next midnight. If the times are not known to be ends, the file is refused with `time_marks`.

**Cost.** None.

**Test.** `test_equivalent_file[end_at_midnight_of_the_same_date]` in `tests/scenario/test_profiles.py`.
