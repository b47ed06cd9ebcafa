# Blocks that no peer had kept all lower ones from being fetched

**Found by** the storage tester, a model, by reading the code.

**How it showed.** In the simulator, with one segment lost on every validator, a wiped validator fetched nothing below it.

**Cause.** Only the top of the highest gap was requested, and a peer that lacked it answered with nothing.

**Fix.** A peer answers with the highest blocks that it holds of the range, and each peer is asked for the highest heights that it has not denied.

**Cost.** A request for moved heights costs the peer one `stat` per segment.

**Test.** `tests/simulator/test_backfill.py`, `test_blocks_that_no_peer_has_do_not_hide_the_lower_ones`.
