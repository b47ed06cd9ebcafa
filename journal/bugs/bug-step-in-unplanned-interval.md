# A step in an interval without a schedule starts no solve

**Found by** the tester who checked clients' records, a model, on real processes.

**How it shows.** The validators first ran 20 s into an interval, so the first schedule bound from the next one. A step of 220 kW took the import to 1,170 kW under a limit of 1,000 kW, and no solve followed within 60 s.

**Cause.** `divide_spans` discards each part of a span whose interval has no row, so there is no drift. `_project_open_limits` needs a position too.

**Options.** A correction amends the interval's rows, so it needs a baseline where there are none.

| Baseline | Why not |
| --- | --- |
| Rows of 0 | Every site would buy its whole load at the correction's price. |
| The next interval's rows | A plant that is idle under local control would buy back supply that it has never sold. |
| The metered mean so far | Built in 7aefb570 and 55062d77, and reverted because it [moved money between sites](bug-late-meter-gets-false-baseline.md). |

**Still open.** A missed solve is less harmful than a wrong bill. A fix must separate the rows that a correction starts from, which are needed at once, from the trade that is billed, which can wait for all readings.

**Test.** `test_step_beyond_the_grid_limit_starts_a_solve_within_60_s` in `tests/market/test_late_solves.py`, an expected failure.
