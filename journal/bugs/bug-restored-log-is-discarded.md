# A restored backup's log is discarded

**Found by:** the tester of an attempted fix for [a restart loop's log files](bug-restart-loop-leaves-log-files.md), a model, on real processes. No release had this bug.

**Symptom:** A validator started once on its empty directory, and a backup was then copied in. In about half of such restores it started at height 0 without a warning, and recycled the restored log. With only one backup, the recovery dropped a reading that had a receipt.

**Cause:** With that fix a young ledger's frames were in the file of position 0, which a start on an empty directory also creates. Of two files with one position the replay reads only that with the higher salt, and the fix then recycled both.

**Fix:** The fix is undone, so each start keeps its own file.

**Test:** `test_backup_that_is_copied_over_a_started_directory_keeps_its_votes` in `tests/storage/test_restart_loop.py`.

**Cost:** A restart loop leaves its files again.
