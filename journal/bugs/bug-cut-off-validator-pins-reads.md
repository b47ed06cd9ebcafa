# One validator that was cut off pinned a key's latest reads

**Found by:** The history tester, a model.

**Symptom:** A site that learns its load from its bills never bid, and `member propose` wrote an old revision again and again, while three of four validators ran normally.

**Cause:** A new reader took the first valid answer of any height, from an order that depends only on its key.

**Fix:** A latest answer that is over 10 s from the reader's clock is compared with the headers of `f + 1` validators, and the highest is asked again. Comparing every time would cost each agent 31 connections for each bill. A minimum from the process's own verifier would not help a command, which has none.

**Test:** `tests/client/test_reads.py`, `test_validators_that_are_cut_off_do_not_pin_the_latest_height`.

**Cost:** On an idle or halted ledger, a reader connects to all validators, at most every 10 s.
