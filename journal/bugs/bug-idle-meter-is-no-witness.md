# A meter without a stored proof was never asked as a witness

**Found** as a lead from reading the code, by a model, and confirmed on the client's frames.

**How it showed.** A serving validator asks its clients for their proofs while restarted peers wait. It skips connections that have sent nothing or only reads, since a reader closes on any unrequested message.
A meter without a stored proof and without a reading to submit had sent nothing, so as the only witness it resumed no quorum.

**Fix.** A witness that does not subscribe always begins with a `BranchCheck`, of height 0 if it has no proof. That height gets no answer.

**Cost.** One message on each connection of a new meter.

**Tests.** `test_witness_without_a_proof_shows_that_it_is_no_reader` in `tests/client/test_proof_store.py`, and the validator's side in `tests/simulator/test_branch_checks.py`.
