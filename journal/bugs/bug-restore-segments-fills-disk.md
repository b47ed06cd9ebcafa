# A restore filled the running validator's disk

**Found by** a tester that followed the other testers' leads, a model.

**How it showed.** With less free space than one segment, `restore-segments` failed and left its temporary file. The validator stopped at its next write, and again after a restart.

**Cause.** Nothing checked the free space, and nothing removed the partial copy.

**Fix.** A segment is copied only if 1 GiB stays free, the amount below which the validator is unhealthy. A failed copy is removed, in both directions.

**Cost.** A restore needs 1 GiB beyond its segments.

**Test.** `tests/storage/test_offload.py`, `test_restore_leaves_the_validator_its_free_space`.
