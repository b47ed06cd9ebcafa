# The oracle counted a cut of a scarce fallback as a failure

**Found by:** `python -m tests.oracle.differential --max-sites 40 --first-seed 309 --districts 1 --solves 3 --fault silent`, which reported a false failure.

**Cause:** The driver stopped at any cut of a fallback, which only an infeasible solve made until [a scarce price also led to one](bug-fallback-sheds-neighbour.md).
The market was right. With the whole fallbacks, the optimum's heat price reaches 13.9 per kWh. With two of them cut in nine intervals, the plan's is at most 0.10, and within 0.04% of the optimum's for those rows.

**Fix:** The driver tests a cut as it tests a dropped shift: each of its intervals must have a scarce price in the optimum. It does not bound the cut's size.

**Test:** `tests/oracle/test_silent_sites.py`, where a cut in a further interval, at an ordinary price, is still reported.
