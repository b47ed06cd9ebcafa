# A validator that took a snapshot below its own log could not vote

**Found by** a tester that followed the other testers' leads, a model.

**How it showed.** One validator had lost its snapshots and moved a segment. After a restart of three, all stood at one height and said that they voted, but finalized nothing.

**Cause.** After the snapshot, the chain replayed the own log past the fetched blocks. Simplex got no finalization of that tip, and restarted peers have none to send.

**Fix.** The finalization of the new tip is read from the own store.

**Cost.** None.

**Test.** `tests/simulator/test_sync.py`, `test_validator_that_takes_a_snapshot_below_its_own_log_completes_a_quorum`.
