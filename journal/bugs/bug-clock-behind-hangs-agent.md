# A boot on a clock that was behind hung or crashed the agent

**Found by:** the clients tester, a model.

**Symptom:** Three days behind, it exited 1 at the first row. From the year 2000 it first planned for 20 s.

**Cause:** That of [a ledger that is ahead](bug-ledger-ahead-crashes-sites.md): it planned every day between its clock and
the row. Each step also replanned from the wrong state, so even ten minutes back and forth changed 60 set-points of a
battery.

**Fix:** The same limit of one day. A step back within the history keeps the plans. Before a larger step the record keeps a
checkpoint of states and plans, which a step back into its day restores, except where a measurement has come since. A
schedule that confirms the new time drops the checkpoint.

**Cost:** The record is twice as large while it has a checkpoint.

**Test:** `tests/site/test_control_faults.py`, `test_wrong_clock_changes_no_set_point_once_it_is_corrected`, and that of the
ledger that is ahead.
