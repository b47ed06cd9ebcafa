# The oracle took its solver's error for a row that cannot be followed

**Found by:** `python -m tests.oracle.differential --first-seed 7025 --districts 1 --solves 8`.

**Symptom:** The last solve's row of a 42.9 MW grid connection was reported as 2.6 W from its devices' reach, against a limit of 2 W. The row was right: it imports at most 23.5 MW, and a fit without prices meets it within 0.001 W.

**Cause:** The fit with prices keeps its bound on the deviation above the row's rounding. Clarabel stalls on that program, at a relative error of about 5e-8, which is over 2 W of this connection.

**Fix:** A fit with prices that shows over 1 W takes its deviation from a fit without them. That alone read a real excess of 5 W as 1.9 W, since the solver also passes a variable's bounds. So the least deviation is now measured with the solution clipped to them.

**Cost:** One more program for such a row.

**Test:** `tests/oracle/test_site_fit.py`, at 43 MW, with and without an excess.
