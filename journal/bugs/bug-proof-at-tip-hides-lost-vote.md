# A witness's proof of a fetched block does not show a lost vote

**Found by** the simulator's seed 830038 with `--witnesses --byzantine`, and traced again by the independent checker of changed tests, a model. It was not run on real processes.

**Symptom.** Validator 0 was rolled back from height 16 to 6. Before its gate opened, a witness showed it a valid proof of height 16 with its own lost vote. It still voted in view 17, in the same term.

**Cause.** An earlier proof had the other three signatures, and the Byzantine validator supplied the blocks with that certificate. `WitnessGate.receive_proof` ignores any proof at or below the tip, so it never compared the second one with the log.
The certificates of the backfilled blocks had further lost votes, and are not compared either.

**Effect.** No witnessed height is finalized twice, and that run ended without a fork. But the validator could contradict a lost vote above that height, as one whose rollback nobody reveals.

**Still open.** A prototype compared the validator's own vote in such a proof with its log while the gate is closed, and that seed passed. It was not tested against a proof of a discarded branch, which must not make a validator rejoin.

**Test.** `test_proof_with_a_lost_vote_counts_whether_or_not_its_block_has_been_fetched` in `tests/simulator/test_witnesses.py`, an expected failure. Later changes of the random draws have given that seed another run.
