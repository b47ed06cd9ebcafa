# A backup by hard links halted the ledger

**Found by** the ledger tester, a model, in the fix of [a fork from backups](bug-backups-fork-beside-slow-peer.md).

**How it showed.** All validators were stopped, and `cp -al` staged each data directory for a backup. After the restart, all reported `loss_possible` and none voted.

**Cause.** Creating or removing a hard link changes the ctime of `last-run`, so the directory counted as a copy.

**Fix.** The empty directory `last-run.d`, which cannot be linked, repeats the marker's times. If it is unchanged and has the marker's mtime, the data directory is no copy.

**Cost.** One more inode update per second.

**Test.** The `cp -al` cases in `tests/deployment/test_copied_directory.py`.
