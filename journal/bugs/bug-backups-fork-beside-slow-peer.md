# A quorum that started from backups forked beside a slow or absent peer

**Found by** the recovery tester, a model, in the fix of [a fork beside a successor](bug-backups-fork-beside-successor.md).

**How it showed.** Three validators started from backups. They forked beside a founder or successor that had every block, but was paused or had 700 ms of one-way delay.

**Cause.** Only a peer that had seen a validator's later votes could tell it that its disk was outdated, and only within the greeting timeout of 2 s.

**Fix.** A validator detects a copied data directory (`hosting/copy_detection.py`), and treats its votes as lost. A quorum of copies therefore waits for all validators, and for its owners' consent.

A running validator used to renew a marker that a restore had overwritten. It now compares the marker's mtime with the one that it has set, and after a difference leaves the marker of a copy.

An earlier fix remains for undetected rollbacks. After the greeting timeout, a validator waits for the first frame of each connection that had begun by then, for at most 10 s in total.

**Options that were dropped.**
- A longer timeout. Every rule that resumes with `f` validators down forks at some delay.
- Storing a file's inode number or birth time. A restore in place keeps both.
- A counter beside the signing key. It is restored with the same backup.

**Cost.** One inode update per second, without a sync. A current directory also rejoins after a move to another disk. If that is done to over `f` at once, all validators must connect. Anyone who can reach the port can delay a start by 10 s, unless every peer has greeted and a quorum votes.

**What stays open.** A rolled-back snapshot of a disk restores the inodes too, and no automatic fix is possible. Compare two runs:

1. At height 5, a quorum loses its power and the other `f` validators crash. Later the quorum starts again.
2. At height 5, that quorum's disks are snapshotted. The ledger reaches height 20, the other `f` are cut off, and at the same later time the quorum starts from its snapshots.

The quorum has the same disks, clocks and messages in both, as long as no client with a later proof reaches it. In the first run the ledger must resume, so it resumes in the second too. Only state that the snapshot does not cover could tell them apart, such as a hardware counter or the owner's knowledge. The same holds for an older disk that is put back, and for a backup without the marker. The [documented step](../../docs/validator-guide.md#restoring-a-backup), `touch last-run`, supplies that knowledge.

**Tests.** `tests/deployment/test_copied_directory.py`, `tests/validator/test_greeting_wait.py`, and `test_detected_copies_wait_for_the_validator_with_later_blocks` in `tests/simulator/test_joint_recovery.py`. There, `test_quorum_from_backups_does_not_vote_before_a_slow_peer_connects` rolls back whole disks, and is expected to fail.

**Closed in 0.4.0.** The copy detection is gone. A starting validator [asks agents and meters](../witnesses.md) for their latest proof, and `test_quorum_from_backups_does_not_vote_before_a_slow_peer_connects` passes. Only a run in which no such client is reachable either stays indistinguishable.
