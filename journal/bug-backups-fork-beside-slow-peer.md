# A quorum that starts from backups forks beside a peer on a slow link (partly open)

**Found by** the recovery tester, a model, in the fix of [a fork beside a successor](bug-backups-fork-beside-successor.md).

**How it showed.** With 700 ms of one-way delay, three validators started from backups, and forked beside a running founder or successor with every block.

**Cause.** Only a peer that has seen a validator's later votes can tell it that its disk is outdated. That peer's handshake outlasted the greeting timeout of 2 s. A successor also abandoned each connection for its handover proof after 3 s.

**Fix.** After the greeting timeout, a validator still waits for the first frame of each connection that had begun by then, unless its handshake is silent for 2 s. These extensions are limited to 10 s in total. A connection for a proof gets the handshake timeout.

**Cost.** Anyone who can reach the port can delay a start by those 10 s, unless every peer has greeted and a quorum votes. A peer that is down or paused adds no delay.

**What stays open.** A peer with no TCP connection within the 2 s: one that is partitioned or paused or, by calculation, has a round trip above 1 s. The quorum then has the same disks and messages as after an ordinary restart with that peer down, and must resume. So every rule that keeps the ledger available with `f` validators down forks at some delay. The validator guide gives a start order that needs no timeout.

**Tests.** `tests/validator/test_greeting_wait.py`. `test_quorum_from_backups_does_not_vote_before_a_slow_peer_connects` in `tests/simulator/test_joint_recovery.py` is expected to fail.
