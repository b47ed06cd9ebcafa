# The ledger discarded blocks while one owner had not accepted the loss

**Found by** the operator tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** One validator started from a backup, and three empty. Two owners created `accept-loss`, and the ledger resumed. The third then brought back its intact directory, which had a confirmed payment and was on a fork.

**Cause.** Each validator checked only its own consent. The two formed a quorum with the backup, which needs none.

**Fix.** The status message carries the consent. While a quorum has lost votes, no step is taken until each of those validators has it, and `loss_possible` names the ones without.

**Limits.** A [substituting successor](bug-substitute-without-consent.md) and a [restored backup](bug-backup-cancels-consent.md) needed their own fixes.

**Cost.** One field in the status message. One owner can delay the recovery, as it already could by not starting.

**Test.** `test_recovery_waits_for_an_owner_who_has_not_accepted_the_loss` in `tests/simulator/test_joint_recovery.py`.
