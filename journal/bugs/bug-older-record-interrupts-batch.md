# An older copy of the state interrupts a batch

**Found by** the tester of the live agent, a model.

**How it showed.** The restored agent stopped a running oven at a row of 100 kW, and planned a whole second run.

**Cause.** Only an empty record made the agent [deduce its plant's states](../lost-plant-states.md).

**Fix.** It also does so for a row that the site has signed in a later interval than the record's latest bid, and withholds the plant's set-points until it has the row in force.

**Test.** `test_batch_keeps_its_run_after_an_older_record_is_restored`.

**Cost.** None.

## Before the first row, and after held rows

**How it showed.** The copy's set-points applied until the first row was read. If every schedule had held the site since its crash, the row in force was no evidence, and the batch was stopped.

**Fix.** With a record from an earlier interval, the gateways start only once the row has been read. Publishing no set-points for the plant instead would also have interrupted a run after every real downtime, whereas a receiver that hears nothing keeps what it has. After a held row, the agent goes back through the ledger to the latest row that it has signed, for up to a day.

**Test.** `tests/deployment/test_older_record.py`, and `test_batch_keeps_its_run_if_the_site_has_been_held_since_its_record`.

**Cost.** Such a start takes up to 5 s longer, and one read for each schedule that has held the site. If no validator answers within that time, a copy and a downtime look the same, and the record's set-points apply. So they do, until the first row, for a copy from the present interval.
