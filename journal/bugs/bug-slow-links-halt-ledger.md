# Very slow links or syncs halted the ledger while they lasted

**Found by** the recovery tester, a model.

**How it showed.** With 2.5 s of one-way delay on all links, no block was finalized in 70 s. With syncs of 3 s and a step of the wall clock, at most one was.

**Cause.** Followers refuse a proposal whose time is over about 2 s old. On those links, every proposal was. With slow syncs, the clock step only caused a leader change: each validator then synced its log on entering a term, and so read every new leader's proposal too late.

**Fix.** The leader postdates a block by what half of the quorum's round trip exceeds 1 s. A new term gets a sync of its own only at a validator that is rejoining. The followers' rule is unchanged. On real processes, those 70 s now have 5 and 10 blocks.

**Failed attempt.** Adding half of the round trip to the followers' limit. Validators then voted for a block time far from their clocks.

**Limits.** A block takes 6 to 18 s under these faults, so a solve misses its 60 s. A new connection must still finish its handshake within 10 s.

**Cost.** None on links below 1 s.

**Tests.** `test_ledger_advances_on_slow_links` in `tests/simulator/test_link_delay.py`, and `test_ledger_advances_after_a_leader_change_during_slow_syncs` in `tests/simulator/test_stale_proposals.py`.
