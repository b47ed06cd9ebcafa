# A running validator hid the restore of its data directory (open for a restore in place)

**Found by** the ledger tester, a model, in the fix of [a fork from backups](bug-backups-fork-beside-slow-peer.md).

**How it showed.** Backups replaced the data directories of three running validators, which were restarted 3 s later beside a paused fourth. They voted at once and forked.

**Cause.** The old process renewed `last-run` by its path, and so in the restored directory.

**Fix.** A validator renews the marker only while the data directory has the inode that it had at the start.

**What stays open.** Files that are overwritten in the directory of a running validator. If it stopped renewing a changed marker, each `chmod -R` would cost its votes at the next start, and a later power loss of all validators would halt the ledger. The [documented steps](../../docs/validator-guide.md#restoring-a-backup) are safe.

**Cost.** One `stat` per second.

**Test.** `test_restore_beside_a_running_validator_is_detected` in `tests/deployment/test_copied_directory.py`. Its restore in place is expected to fail.
