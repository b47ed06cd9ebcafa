# A restarted agent followed a fork

**Found by** the tester of the ledger's core, a model, on real processes.

**How it showed.** Agents whose stored proofs were of a lost branch started, and bid on the other branch without an alarm. Paused agents exited 3.

**Cause.** A client sent a `BranchCheck` only for the height of its last update, which is 0 in a new process. It also sent it after its subscription, so a later proof could replace the stored one first.

**Fix.** Until its first update, a client checks the stored proof's height. The check is the first message on each connection.

**Cost.** One proof per connection at a start. A validator that has moved that block away gives no answer, as before.

**Test.** `test_restarted_client_checks_its_stored_proof_before_it_subscribes` in `tests/client/test_proof_store.py`.
