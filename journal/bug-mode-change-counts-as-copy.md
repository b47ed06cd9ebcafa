# A mode change on many stopped validators halts the ledger (open)

**Found by** the ledger tester, a model, in the fix of [a fork from backups](bug-backups-fork-beside-slow-peer.md).

**How it showed.** After `chmod -R go-rwx data` on all stopped validators, all reported `loss_possible` and none voted. No data is lost, but they must [recover as after lost disks](../docs/validator-guide.md#after-many-lost-disks).

**Cause.** `chmod -R` and `chown -R` change the ctimes by which a validator detects a copy.

**Why it stays open.** A restore with `cp -a` over the existing files leaves the markers in the same state: the same inodes, old mtimes and new ctimes. Ignoring that state would allow the fork again, which is worse than a halt.

**Test.** The `chmod` case in `tests/deployment/test_copied_directory.py` is expected to fail.
