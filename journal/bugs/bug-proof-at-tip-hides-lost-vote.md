# A witness's proof of a fetched block does not show a lost vote

**Found by** the simulator's seed 830038 with `--witnesses --byzantine`, and traced again by the independent checker of changed tests, a model. It was not run on real processes.

**Symptom.** Validator 0 was rolled back from height 16 to 6. Before its gate opened, a witness showed it a valid proof of height 16 with its own lost vote. It still voted in view 17, in the same term.

**Cause.** An earlier proof had the other three signatures, and the Byzantine validator supplied the blocks with that certificate. `WitnessGate.receive_proof` ignored any proof at or below the tip, so it never compared the second one with the log.
The certificates of the backfilled blocks had further lost votes, and were not compared either.

**Effect.** No witnessed height is finalized twice, and that run ended without a fork. But the validator could have contradicted a lost vote above that height, as one whose rollback nobody reveals.

**Fix.** Until it is ready to vote, a validator looks for its own vote in every proof that it does not keep, and in the certificates of fetched and backfilled blocks. That vote counts as lost if, in this order:

1. It is at or above the voting floor, and the log has no later vote of its kind. Compaction keeps the highest vote of each kind, so an old proof fails here.
2. Its signature is this validator's. A forgery therefore costs an intact validator one signature check.
3. The proof is valid under its epoch's committee, which excludes the blocks that a recovery has discarded.
4. Its header conflicts with neither the tip, nor the highest proof, nor the stored header of its height. That excludes a branch that an earlier release discarded without a recovery.

A first prototype checked only 1 and 2. It would have taken the votes of a discarded branch, and missed proofs of an earlier epoch and those between the tip and the highest proof.

**Limits.** If a snapshot has skipped its height, a discarded block whose view and time are below the tip's passes 4. The validator has then really lost that vote, and rejoins once.
A notarization or nullification that Simplex no longer needs is still dropped unverified. Only peers send those, and a dishonest one could as well withhold them.

**Tests.** Those with `lost_vote` in their names, in `tests/simulator/test_witnesses.py`. All cases in which a lost vote is at or below the highest known proof failed before the fix.
