# A step of the clock across a boundary counted an interval twice

**Found by:** a second clients tester, a model.

**Symptom:** A window got 60 of 100 kWh.

**Cause:** On the way back, the later interval's states became those of the earlier one.

**Fix:** A step back keeps the plans and the history, and drops the later projections; see [the clock that is
behind](bug-clock-behind-hangs-agent.md).

A restart between the two steps lost that history, so the record also keeps the states and plans from before its last two
advances, and a step back restores them.

**Cost:** The record has the devices three times. After a restart, a step back across more than two advances still counts
those intervals twice, unless the step ahead exceeded a day.

**Test:** `tests/site/test_control_faults.py`, `test_wrong_clock_changes_no_set_point_once_it_is_corrected`.

What remains is shown by `test_restart_under_a_clock_that_is_ahead_counts_no_interval_twice[3]`, which is expected to fail.
