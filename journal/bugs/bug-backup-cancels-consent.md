# A restored backup ended `loss_possible`, and blocks were discarded without consent

**Found by** the recovery tester, a model, in the fix of [a loss without consent](bug-loss-without-consent.md).

**How it showed.** One validator started from a backup, and three empty. One of the three then restored a backup, as the remedy says, and the ledger resumed. Another's intact directory returned later, and was on a fork.

**Cause.** The need for consent followed the current count of non-voting validators, and a backup counts as voting unless a peer has seen its later votes.

**Fix.** A validator that has seen a possible loss needs the consent until it [votes again](bug-older-backup-cancels-consent.md), also [after a restart](bug-restart-cancels-consent.md). Its status message says so, and a restarted peer adopts that.

**Limits.** Backups that start before anyone has seen a possible loss must be [detected as copies](bug-backups-fork-beside-slow-peer.md).

**Cost.** One field in the status message. The remaining owners must consent also after an intact directory has returned, unless a quorum votes. A Byzantine validator can make a joint recovery need consent; it could already stop one by not connecting.

**Test.** `test_restored_backup_does_not_end_the_need_for_consent` in `tests/simulator/test_joint_recovery.py`.
