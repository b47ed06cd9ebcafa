# A snapshot hid a fork

**Found by** the storage tester, a model.

**How it showed.** Three validators were restored from backups, which forks the ledger. The fourth returned over 128 blocks behind, took their snapshot, served both branches and stayed healthy.

**Cause.** Nothing compared the blocks below a jump with those above it.

**Fix.** A snapshot comes with the proof of the height after the receiver's, which is compared with the receiver's own block before the jump. If the sender lacks that proof, the backfill compares both ends of each gap. Either way the validator stops with `safety-stop`.

**Cost.** One proof per snapshot.

**Test.** `tests/simulator/test_sync.py`, `test_fork_below_a_snapshot_stops_the_validator`.
