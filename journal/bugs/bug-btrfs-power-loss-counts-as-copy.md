# A power loss on btrfs made a data directory count as a copy

**Found by** the tester of the fix for [renamed backups](bug-renamed-backup-forks.md), a model. That fix had caused it, so no release has it.

**How it showed.** Four validators on btrfs lost their power a few seconds after a restart, simulated by copies of the mounted disk images. All four counted as copies, and the ledger halted with `loss_possible`, in 2 of 2 runs. On ext4 it resumed.

**Cause.** A witness with neither its blocks nor the marker's time counted as a copy. But a sync of the data directory, as at a start or for a new log segment, makes btrfs log each new file without its blocks. It does not log the marker's new mtime, which waits up to 30 s for the next commit.

**Fix.** A witness without blocks shows a copy only if it is older than the marker's update, or if the marker is younger than that update. Otherwise the ctimes decide. A new marker is updated twice, so that it is never younger than its update.

**Option that was dropped, on paper.** Syncing each witness, which would block the event loop every second.

**Cost.** One more `stat` and `statx` per second.

**Test.** `test_power_loss_that_damages_the_witness_is_no_copy` in `tests/deployment/test_copied_directory.py`.
