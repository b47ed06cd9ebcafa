# A move into the linked archive deleted the only copy

**Found by** the storage tester, a model.

**How it showed.** With `DATA/archive` as a symbolic link into the destination, `move-segments` exited 0, and the segment was in neither directory.

**Cause.** The guard looked only for a manifest or a snapshot in the destination. The file was copied over itself, checked and removed.

**Fix.** The command creates an empty file in the destination's archive, and refuses if that file appears in its own. This covers links and directories that are mounted twice.

**Cost.** None.

**Test.** `tests/storage/test_offload.py`, `test_destination_that_holds_the_linked_archive_is_refused`.
