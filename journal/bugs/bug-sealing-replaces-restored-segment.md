# Sealing replaced a segment that had just been restored

**Found** as a lead from reading the code, by a model, and reproduced on a simulated disk.

**How it showed.** A sealing job had read an incomplete segment. `restore-segments` then copied the complete one and reported success, and the job renamed its own file over it.

**Cause.** The command and the validator both replace the same file, and neither looked at the other.

**Fix.** A job discards its file if the segment has a restore's notice, and the next job merges the two. The command checks its copy only after it has written the notice, and copies again if a job has ended in between.
A staged name that only the validator renames would need no second attempt, but a stopped validator's audit and the next segment's link check read the final name.

**Limit.** A validator that is paused exactly between its look at the notice and its rename, for the whole of the command's check, still replaces the copy. The cold copy stays, and the command can be repeated.

**Cost.** One repeated sealing.

**Test.** `test_sealing_that_ends_during_a_restore_replaces_no_restored_segment` in `tests/storage/test_offload.py`, which ends the job at each of the command's syncs.
