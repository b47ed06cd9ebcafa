# A step in an interval without a schedule starts no solve

**Found by** the tester who checked clients' records, a model, on real processes.

**How it shows.** The validators first ran 20 s into an interval, so the first schedule bound from the next one. A step of 220 kW took the import to 1,170 kW under a limit of 1,000 kW, and no solve followed within 60 s.

**Cause.** `divide_spans` discards each part of a span whose interval has no row, so there is no drift. `_project_open_limits` needs a position too.

**Options.** A correction amends the interval's rows, so it needs a baseline where there are none.

| Baseline | Why, or why not |
| --- | --- |
| Rows of 0 | Every site would buy its whole load at the correction's price. |
| The next interval's rows | A plant that is idle under local control would buy back supply that it has never sold. |
| The metered mean so far | Built. It is scaled down to the limits, or the grid connection would pay for the relief. |

**Fix.** `transition/baseline_rows.py` derives the baseline after each block's readings, and counts the interval's drift against it. It books both only if a solve is then due, so a quiet interval keeps its bill.
No schedule shows that trade, so a statement could not recompute it at first. The bill now states it.

**Cost.** Until then, each block with readings counts all of the interval's spans again. A change of local set-points counts as drift too. A corrected interval still has no fees, so relief that a site does not deliver is only traded back.

**Still open.** There is no baseline while the next interval has no schedule either, since a correction has no schedule to amend.

**Tests.** `tests/market/test_unplanned_intervals.py`. Its last test is an expected failure.
