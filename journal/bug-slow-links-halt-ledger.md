# Very slow links or syncs halt the ledger while they last (open)

**Found by** the recovery tester, a model.

**How it showed.** With 2.5 s of one-way delay on all links, no block was finalized in 70 s. With syncs of 3 s and a step of the wall clock, at most one was. The ledger resumed within 3 s of the fault's end.

**Cause.** By reading: `max_block_age_ms` is about 2 s, so followers get every proposal too late to vote for it.

**Failed attempt.** Adding half of the quorum's round trip to the limit. The simulator's vote checker then failed the test below: validators voted for a block time far from their clocks. Nothing was tried for the slow syncs.

**Why it stays open.** A follower cannot tell a delayed proposal from a backdated one. A higher limit would break the promise that a block's time is within 2 s of the district's.

**Test.** `test_ledger_advances_on_slow_links` in `tests/simulator/test_link_delay.py` is expected to fail at 2.5 s. The slow syncs have no test.
