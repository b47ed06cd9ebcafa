# Sites that break no rule prolong a solve

**Found by:** the project's own records ([containment.md](containment.md)).

**Symptom:** With rounds of 400 ms, 24 of 30 sites that join one by one (`join_in_turn`) keep a solve open for 33 s instead of 9 s. Earlier runs with 40 attackers took up to 58 s.

**Cause:** A site may join until the solve is overdue, and each new bid starts the convergence again.

**Not fixed.** Such sites look like agents that reconnect, so refusing them sooner would hold honest sites. That was not tried. The stricter search of
[bug-inaccurate-prices.md](bug-inaccurate-prices.md) ends after a quarter of the timeout, or when a closing fails for want of bids, so that it moves neither deadline.

**Test:** `tests/attacks/test_attacks.py`, `test_sites_that_join_in_turn_do_not_make_a_solve_overdue`, which is expected to fail.
