# A running validator hid the restore of its data directory

**Found by** the ledger tester, a model, in the fix of [a fork from backups](bug-backups-fork-beside-slow-peer.md).

**How it showed.** Backups replaced the data directories of three running validators, which were restarted 3 s later beside a paused fourth. They voted at once and forked.

**Cause.** The old process renewed `last-run` by its path, and so in the restored directory.

**First fix.** It renewed the marker only while the directory had its inode, which missed files that were overwritten in place. [Witnesses](../witnesses.md) then replaced that marker, and such a restore became an undeclared one.

**Fix.** Every second, a validator reads its log's latest frame back by the file's name. If that differs, it creates `last-run`, so that its next start rejoins. `chmod -R` and the like change no content, and so have no effect.

**Limit.** A validator that is killed within a second of the restore depends on its peers and the witnesses, like any undeclared restore.

**Cost.** One small read per second, from the page cache.

**Test.** `test_restore_beside_a_running_validator_counts_as_lost_votes` in `tests/deployment/test_restore_marker.py`.
