# Forced rounds made an accurate solve repeat 12 times

**Found by:** the tester of the solves' fixes, a model.

**Symptom:** With `min_round_count`, a solve of over 30 s was always overdue, so the district solved for minutes after
each roll.

**Cause:** A regression of [repeating overdue solves](bug-overdue-prices.md), which did not ask why the time had run
out.

**Fix:** A solve is not repeated if its forced rounds passed the closing deadline and its prices are accurate.

**Cost:** None.

**Test:** `tests/market/test_unfollowed_schedules.py`,
`test_accurate_solve_is_not_repeated_because_its_forced_rounds_took_long`.
The opposite case is `test_inaccurate_solve_is_repeated_although_its_rounds_were_forced` in `tests/market/test_slow_sites.py`.
