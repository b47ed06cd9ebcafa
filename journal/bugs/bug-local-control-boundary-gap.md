# Local control had no set-point just after each quarter-hour

**Found by:** the clients tester, a model.

**Symptom:** With syncs of 200 ms the gap was 0.6 s, and an override lapsed in it.

**Cause:** Without a schedule, the list ended with the current interval.

**Fix:** It always includes the next interval.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_local_control_covers_the_next_interval_too`.
