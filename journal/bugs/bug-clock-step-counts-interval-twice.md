# A step of the clock across a boundary counted an interval twice

**Found by:** a second clients tester, a model.

**Symptom:** A window got 60 of 100 kWh.

**Cause:** On the way back, the later interval's states became those of the earlier one.

**Fix:** A step back keeps the plans and the history, and drops the later projections; see [the clock that is
behind](bug-clock-behind-hangs-agent.md).

A restart between the two steps lost that history, so the record also keeps the states and plans from before its last two
advances, and a step back restores them. For a longer step it keeps the last day's states alone, and the plans are rebuilt
from the schedules.

**Cost:** The record has the devices three times. The states add about 4 kB per store, zone or window.

**Test:** `tests/site/test_control_faults.py`, `test_wrong_clock_changes_no_set_point_once_it_is_corrected` and
`test_restart_under_a_clock_that_is_ahead_counts_no_interval_twice`.
