# A quorum that starts from backups forks beside a peer on a slow link (open)

**Found by** the recovery tester, a model, in the fix of [a fork beside a successor](bug-backups-fork-beside-successor.md).

**How it showed.** With 700 ms of one-way delay on all links, three validators started from backups, and forked beside a running successor with every block.

**Cause.** Only a peer that has seen a validator's later votes can tell it that its disk is outdated. That peer connected after the greeting timeout of 2 s.

**Why it stays open.** Until that peer connects, the quorum has the same disks and messages as after an ordinary restart with that peer down, and must then resume. So every rule that keeps the ledger available with `f` validators down forks at some delay.

**Not tried.** A longer timeout, or one that follows the measured round trip, would cover longer delays, but not all. The validator guide gives a start order that needs no timeout.

**Test.** `test_quorum_from_backups_does_not_vote_before_a_slow_peer_connects` in `tests/simulator/test_joint_recovery.py` is expected to fail.
