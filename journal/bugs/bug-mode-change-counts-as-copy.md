# A mode change on many stopped validators halted the ledger

**Found by** the ledger tester, a model, in the fix of [a fork from backups](bug-backups-fork-beside-slow-peer.md).

**How it showed.** After `chmod -R go-rwx data` on all stopped validators, all reported `loss_possible` and none voted.

**Cause.** `chmod -R` and `chown -R` change the ctimes by which a validator detects a copy. A restore with `cp -a` over the existing files left the markers in the same state.

**Fix.** A third marker has two properties that only a restore changes (`hosting/inode_witness.py`). It is replaced every second and at a stop, and `last-run` records its birth time, so an older backup does not match it. And it has blocks allocated beyond its end, which a copy lacks and an overwrite releases. While both hold, the ctimes are ignored.

**Options that were dropped, on paper.**
- Recording the mode and the owner. A `chown` to the same owner, as a container's start does, changes only the ctimes.
- A marker that is renamed every second. `rsync` would report a vanished file in most backups.
- A symbolic link, which `chmod -R` skips. `chown -R` does not.

**Cost.** One file is created per second, with 128 KiB allocated and none written.

**Limits.** Without birth times or `fallocate`, or on a full disk, a mode change still counts as a copy. Only ext4 and tmpfs were tried. A restore in place that skips unchanged files, as `rsync` does, is missed if the backup read the marker in the last second before a crash.

**Tests.** `tests/deployment/test_copied_directory.py`.
