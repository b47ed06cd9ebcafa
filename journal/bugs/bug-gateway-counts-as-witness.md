# A gateway ended the wait for witnesses

**Found by** the tester of the ledger's core, a model, on real processes.

**How it showed.** Three of four validators started from backups beside `gridquorum serve site.toml`, with the agents still down. They voted after 27 s, and finalized heights 14 to 21 twice.

**Cause.** Every `Client` answered a witness request, and the validator counted any answer under a site's key. A gateway has that key, and no stored proof.

**Fix.** An answer says whether its client has loaded the stored proofs, and counts only then. Its proof is taken in either case, since a proof can only prevent a fork.

**Cost.** One field in `WitnessAnswer`. A district whose only running clients are programs without a `ProofStore` needs all validators after a crash.

**Tests.** `test_client_without_stored_proofs_does_not_end_the_wait` in `tests/simulator/test_witnesses.py`, and `test_only_a_verifier_with_a_store_answers_as_a_witness`.
