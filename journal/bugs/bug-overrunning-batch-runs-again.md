# A batch that overruns gets a whole new run

**Found by** a model, in an earlier test of on/off plant.

**How it showed.** A batch that still reported `is_on` 10 minutes after its planned end was switched on for another run, even past its window.

**Cause.** Any report that differed from the model for that long counted as a start.

**Fix.** Until a batch has been seen to stop, or its next window has begun, such a report belongs to its last run. The first low `power_kw` after a run counts as that stop.

**Test.** `test_batch_that_overruns_gets_no_new_run_unless_it_has_stopped`.

**Cost.** A sender that never reports a stop cannot announce a second run before the next window.
