# A stall while renewing the marker made a data directory count as a copy

**Found by** a reader of the tests, a model, as a possible race.

**Symptom.** If a validator stalled for over 1 s within `update_marker`, and stopped before the next renewal, it treated its votes as lost at its next start. A slow disk or a paused machine suffices.

**Cause.** The marker's mtime is set from a clock value that was read before the stall, while its ctime is taken after it. That is the offset of a copy.

**Fix.** `update_marker` reads both offsets back, and repeats the update up to three times. A crash between the stalled call and its repetition still counts as a copy, which is the safe side.

**Cost.** One more `stat` for each renewal.

**Test.** `test_stall_during_the_update_of_the_marker_is_no_copy` in `tests/deployment/test_copied_directory.py`.
