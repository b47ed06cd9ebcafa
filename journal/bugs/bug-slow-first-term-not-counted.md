# A sudden delay cost one leader change too many

**Found by** a simulator test, after unrelated changes had altered its random draws.

**How it showed.** After the links' delay rose to 1.5 s each way, four validators changed their leader three times, the last time after 46 s.

**Cause.** The wait limit is suspended after `f + 1` terms that timed out or had a slow last block. The first term ended by the old, short timeouts, but the estimates had grown by the time of its end, so no validator counted it.

**Fix.** A term also counts if, during a solve, its pending block has taken over four fifths of the wait limit. That time starts with the term at the earliest, so skipped terms do not count.

**Test.** `test_leader_changes_are_bounded_on_links_near_the_wait_limit` in `tests/simulator/test_link_delay.py`.
