# A restarted validator did not show a quorum its rollback

**Found by** the tester of the ledger's core, a model, on real processes.

**How it showed.** Three validators and the agents started from backups. The fourth had every block, had been restarted, and was 1 s away. The three forked at a saved reading's height.

**Cause.** A greeting held only the receiver's votes from the tally, which a restart empties. The catch-up would have shown the later blocks, but voting did not wait for it.

**Fix.** The proofs of the latest 16 handovers and of the tip precede each greeting, and count as a witness's. Sending them when a status shows the need would cost a round trip, in which the receiver may vote.
A validator now ignores a handover proof that it cannot place; it had refused the honest sender of one that a recovery had superseded.

**Cost.** About 3 KB for each proof and connection at 31 validators. A restarted validator votes only once it has the tip that its peers greeted it with.

**Test.** `test_restarted_peers_greeting_shows_the_rollback` in `tests/simulator/test_witnesses.py`.
