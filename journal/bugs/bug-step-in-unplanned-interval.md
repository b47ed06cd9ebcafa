# A step in an interval without a schedule starts no solve

**Found by** the tester who checked clients' records, a model, on real processes.

**How it shows.** The validators first ran 20 s into an interval, so the first schedule bound from the next one. A step of 220 kW took the import to 1,170 kW under a limit of 1,000 kW, and no solve followed within 60 s.

**Cause.** `divide_spans` discards each part of a span whose interval has no row, so there is no drift. `_project_open_limits` needs a position too.

**Still open.** No fix was tried. A correction amends the interval's rows, so it needs a baseline where there are none.

**Test.** `test_step_beyond_the_grid_limit_starts_a_solve_within_60_s` in `tests/market/test_late_solves.py`, an expected failure.
