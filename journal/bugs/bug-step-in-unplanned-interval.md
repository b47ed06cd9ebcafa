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

**Fix.** `transition/baseline_rows.py` derives the baseline after each block's readings, and counts the interval's drift against it. It books both only if a correction is then due, so any other interval keeps its bill.
No schedule shows that trade, so the bill states it for the site's statement.

The first version also booked a baseline for drift, and guessed the mean of a site without readings. That [moved money between sites](bug-late-meter-gets-false-baseline.md). A site trades each error of its baseline at the correction's price, so now every meter must have proved its mean.

**Cost.** Until then, each block with readings counts all of the interval's spans again. Deviations from a baseline pay fees, although no site has promised it, since [waiving them pays for unused power](bug-unused-baseline-is-refunded.md).

**Still open.** There is no baseline while a meter is silent or too coarse, or while the next interval has no schedule either, since a correction then has no schedule to amend. The sites' fallback limits are the only protection then.
For an unread site, the bills would need a price of its own: with a baseline of 0 it pays the correction's price for its whole load, and two such sites that share the unexplained flow trade their errors with each other.

**Tests.** `tests/market/test_unplanned_intervals.py`, with two expected failures.
