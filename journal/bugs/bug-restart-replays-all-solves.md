# Under continuous solves, a restart replayed every block since the last pause

**Found by** the tester of the limits, a model, with real processes, and by a design review in the simulator.

**Symptom.** While one solve followed another, no snapshot was written and nothing was sealed. At 400 sites a restarted validator voted after 9 s at height 500, and after 75 s at height 3,500. The log reached 1.2 GB in five minutes. This is the likely reason why ten validators never returned in the [city run](../city-run.md).

**Cause.** Only a block without a solve can be a checkpoint, and the block after a solve opened the next one. The process also wrote snapshots and sealed only between solves. Four fifths of a replay were signature checks.

**Fix.**

- A due solve waits for one block if a checkpoint was due before that block. A checkpoint is also due after 16,384 entries, or 8 per site, so large blocks shorten the distance.
- A snapshot is written at once, beside any sealing.
- A sealing or a check of the archive waits for 256 blocks or seconds of solves, and then does three blocks for each new one.
- A block that a quorum has signed is first executed as if all signatures were valid. An invalid one is rejected in the outcome, so the header differs, and only then are they checked. 428 blocks of 400 sites take 2.9 s instead of 15.4 s.
- A restart [skips the large bodies](../catch-up-under-load.md#the-log) of the log.

**Test.** `tests/storage/test_large_blocks.py`, `tests/market/test_checkpoints.py`, and `tests/simulator/test_continuous_solves.py`: `test_replay_is_bounded_and_checks_no_signature`, `test_sealing_waits_for_one_solve_and_then_outpaces_the_ledger`.

**Cost.** Two new fields of the state. A solve that directly follows another starts one checkpoint later, which is up to 0.6 s at 40,000 sites. A restart still executes the open solve, since no state with a solve can be encoded.
