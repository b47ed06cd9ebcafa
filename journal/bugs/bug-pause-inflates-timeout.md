# A pause of 5 s halted the ledger for another 45 s

**Found by:** the core tester, a model.

**Symptom:** With one of four validators down, another was paused while it executed a block. No block followed for 45 s.

**Cause:** The pause counted as work on the pending block, and the deadline was up to nine times that work. The block
had become too old for a vote, so only this validator's complaint could end the term.

**Fix:** Work on the pending block postpones the deadline by 7 s at most.

With 15 such pauses on real processes, the next block came after 9 s at most.

That was not enough. The ledger tester, a model, first stalled the disk, which raised the estimate itself, and saw halts of
41 to 84 s. So a validator also complains once its view's proposal is too old for its vote, whatever its deadline
(`tests/simulator/test_stale_proposals.py`).

**Test:** `tests/consensus/test_pacemaker.py`, `test_pause_that_counts_as_work_delays_a_complaint_by_under_8_s`.

**Cost:** A block that suddenly needs over 7 s more than the usual deadline causes complaints.
