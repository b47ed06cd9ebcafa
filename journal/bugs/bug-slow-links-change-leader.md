# On slow links the leader changed at every block

**Found by** the recovery tester, a model, in the fix of [a delayed leader change](bug-stalls-delay-leader-change.md).

**How it showed.** With 1.5 s of one-way delay on all links, each block was in a new term, and took 8 to 9.6 s instead of 6.5 s.

**Cause.** Followers complained at the wait limit of 5 s, but the block was finalized before the term ended. The term then did not count as timed out, so the limit was never suspended.

**Fix.** A term also counts as timed out if its last block exceeded the wait limit.

**Cost.** None is new: such a district still changes its leader `f + 1` times before it adapts.

**Test.** `test_leader_changes_end_on_links_that_exceed_the_wait_limit` in `tests/simulator/test_link_delay.py`.
