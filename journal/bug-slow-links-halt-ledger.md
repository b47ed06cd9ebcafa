# Very slow links or syncs halt the ledger while they last (open)

**Found by** the recovery tester, a model.

**How it showed.** With 2.5 s of one-way delay on all links, no block was finalized in 70 s. With syncs of 3 s and a step of the wall clock, at most one was. The ledger resumed within 3 s of the fault's end.
With 1.5 s of delay the ledger advanced, but the leader changed at every block, which took 8 to 9.6 s instead of 6.5 s. That began with the limit on the leader timeout.

**Cause.** By reading: `max_block_age_ms` is about 2 s, so followers get every proposal too late to vote for it. The cause of the leader changes is not established.

**Why it stays open.** No fix has been tried. The same limit bounds how far a leader can backdate a block.

**Test.** `test_ledger_advances_on_slow_links` in `tests/simulator/test_link_delay.py` is expected to fail at 2.5 s. The slow syncs and the leader changes have no test.
