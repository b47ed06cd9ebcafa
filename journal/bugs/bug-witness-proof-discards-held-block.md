# A witness's proof made a recovery discard a held block

**Found by** the tester of the ledger's core, a model, on real processes.

**How it showed.** One validator lost power with block 15 notarized in its log. The others went on, and lost their disks. The recovery built on height 14, and a saved reading was lost.

**Cause.** Simplex took the witness's finalization of a lost block, and pruned every notarization below it. The recovery's parent is the highest notarized block.

**Fix.** Simplex moves such notarizations to `superseded_notarizations`, which no voting rule reads. They stay while their block is held, and during a loss they are passed on and their blocks fetched. A block that conflicts with the witness's proof is no candidate.
In the same change, a block at a recovery's height has no committee unless it is a handover, so no peer can pass the discarded one off to a backfill.

**A handover.** At first one that was held only as a notarized block was still discarded, since clients cannot follow it without its finalization. Now it is a candidate like any other, unless a proof shows that its epoch went on or ended otherwise.
The owners' consent to its height lets its committee sign that finalization, in the epoch's last view, and the next committee then signs the recovery.
A recovery in the handover's own epoch would have needed a second kind of proof in every client. Finalizing it and voting on would have let the next epoch's lost votes count again, so the signers give up their votes.

**Cost.** None measured; a round moves one more dictionary entry. A recovery after a notarized replacement awaits the successor.

**Tests.** `test_recovery_keeps_a_notarized_block_below_a_witnesses_proof` in `tests/simulator/test_witnesses.py`, and `test_discarded_block_at_the_recoverys_height_has_no_committee`.

`test_recovery_keeps_a_handover_that_is_held_only_as_a_notarized_block` has the handover, with a restart between the two steps.
