# A restart soon after an upgrade halted the ledger

**Found by** the operator tester, a model.

**How it showed.** The validators switched from 0.1.0 at a quarter-hour, removed the old release as the manual allowed, and restarted during the first solve. All fell back from height 229 to 145, and halted.

**Cause.** The snapshot of the migrated state was left to maintenance, which runs only between solves. Without it, a restart had to execute the old release's blocks again.

**Fix.** `Chain` writes the snapshots on both sides of an upgrade before it goes on, also when it replays those blocks after a crash. The manual now ties the removal of the old release to a healthy status.
Restoring from the first new block's state document was considered. It needs a search of the log at every start, and leaves peers without a snapshot to fetch until the solve ends.

**Cost.** One synchronous snapshot on each side of an upgrade.

**Test.** `tests/fixtures/test_migration_snapshot.py`.
