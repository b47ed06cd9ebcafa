# A quorum that started from backups forked beside a running successor

**Found by** the operator tester, a model, in the fix of [a fork beside a running validator](bug-backups-fork-beside-running-validator.md).

**How it showed.** Three founders started from backups that predated the fourth's replacement. In 4 of 6 runs they finalized other blocks, and a confirmed payment was lost, although the successor ran with every block.

**Cause.** They could learn of the successor only from its handover proofs, which they refused as soon as a quorum was connected. The proofs also came only every 2 to 5 s, and the greeting timeout is 2 s.

**Fix.** A validator accepts proofs until it may vote. Senders repeat them as often as a dialer, and no connection attempt delays another. A proved handover restarts the greeting timeout, so the successor
connects and shows the lost votes. The three then report `loss_possible`.

**Options that were dropped.** Accepting proofs at any time, or never voting below a proved epoch. After an accepted loss, anyone could then disturb the ledger with the proof of an undone handover.

**Limits.** A replaced validator could still [hide its successor](bug-replaced-validator-hides-successor.md), which has its own fix.

**Cost.** After a replacement, a seat that is down gets a further connection attempt every 0.8 s instead of every 2 s.

**Tests.** `test_starting_validator_accepts_handovers_although_a_quorum_is_connected` and the two tests after it in `tests/simulator/test_joint_recovery.py`.
