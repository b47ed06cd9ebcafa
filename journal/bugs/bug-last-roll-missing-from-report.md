# A simulation's report lacks the ledger's last roll

**Found** by a model that used the dashboard as a member would.

**How it shows.** In 2 of 6 runs, the dashboard showed one more solve than the report and the CSV files.

**Cause.** The launcher stops following the ledger before it writes the report, while the validators, the sites and their clocks keep running.

**Still open.** No fix was tried. The ledger would have to stop before the launcher's observer does.

**Test.** `test_report_has_a_roll_that_is_published_while_the_run_ends` in `tests/district/test_run_end.py`, an expected failure. It forces the race by advancing the clock to the next roll.
