# A solve without any bid waited for its whole timeout

**Found by:** the project's own records, and the history tester, a model.

**Symptom:** With every agent paused, a roll stayed open for 60 s, during which nothing is settled. Afterwards no site
had a grace period, and nothing repeated the roll.

**Cause:** The grace period restarts until a site is heard.

**Fix:** Such a solve times out after a third of its timeout under one leader. The sites keep their grace periods, and
ask for another solve when they return. A district's first solve and a correction still wait.

**Rejected or failed:** Ending after the grace period would let a leader that omits every bid fail the solve, since
removing it takes five rounds of 2 s.

**Cost:** Agents that return after 20 to 60 s get a second solve instead of the open one.

**Test:** `tests/market/test_missed_solves.py`, `test_solve_without_any_bid_ends_early_and_is_repeated_with_every_site`.
