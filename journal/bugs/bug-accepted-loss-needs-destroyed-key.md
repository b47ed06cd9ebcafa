# After an accepted loss, a quorum waited for a seat whose keys were destroyed

**Found by** the operations tester, a model.

**How it showed.** All disks were lost, and the latest copy predated a replacement. Three founders with `accept-loss` waited for ever for the replaced one.

**Cause.** The [joint recovery](bug-lost-votes-halt.md) needs every seat of the committee at the surviving height, and only the lost blocks named the successor.

**Fix.** A successor's marker holds the proofs of the handovers. It sends them to the peers that refuse it, and those whose owners accept the loss connect to it instead of the
seat's holder, until they vote again (`hosting/seat_substitution.py`). So the recovery still reads a disk of every seat. The owners then approve the replacement again.

**Options that were dropped.**
- Naming the destroyed seat in `accept-loss`. That can be true while its successor is only cut off and holds the latest blocks, so the ledger would fork.
- Sending the marker's proofs through the handover exchange. Its receivers would drop a replaced validator that still runs and holds the only copy, and would keep a committee that the loss has undone.

**Limits.** If more than `f` seats have changed since the latest copy, and their keys are destroyed, no quorum can sign the next block, and clients can verify no other continuation.
That stays open, and `test_voting_resumes_from_a_backup_that_predates_replacements` in `tests/simulator/test_joint_recovery.py` is expected to fail for it.
A replaced validator that still has its data, but is unreachable throughout, looks like a destroyed one; the guide says to start it. A marker of 0.2.0 has no proofs until `init --owner-key` is repeated.

**Cost.** The marker grows by one proof per handover. While its owner accepts a loss, a validator admits a second key that anyone can derive, within the limits of the handover exchange.

**Tests.** `test_ledger_resumes_from_a_backup_that_predates_a_replacement` in `tests/deployment/test_live_successors.py`, and `tests/validator/test_seat_substitution.py`. On real processes the ledger
also resumed from two copies and from none, and kept the blocks of an intact successor that started late, and those of an intact replaced validator.

**Closed in 0.4.0.** The latest committee signs a [recovery block](../witnesses.md#the-recovery-block), which replaces `accept-loss` and the substitution. The test passes for up to three of four replaced seats.
