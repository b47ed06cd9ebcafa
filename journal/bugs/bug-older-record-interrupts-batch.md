# An older copy of the state interrupts a batch

**Found by** the tester of the live agent, a model.

**How it showed.** The restored agent stopped a running oven at a row of 100 kW, and planned a whole second run.

**Cause.** Only an empty record made the agent [deduce its plant's states](../lost-plant-states.md).

**Fix.** It also does so for a row that the site has signed in a later interval than the record's latest bid, and withholds the plant's set-points until it has the row in force.

**Test.** `test_batch_keeps_its_run_after_an_older_record_is_restored`.

**Cost.** None.

**Still open.** The copy's set-points apply until the first row is read, since an older copy and a restart look the same until then. A site that has been held since before the row in force has no such evidence.

**Expected failure.** `test_older_record_stops_no_batch_before_the_first_row_is_read` in `tests/site/test_issued_states.py`.
