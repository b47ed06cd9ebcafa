# The differential tests accepted any dropped shift

**Found by:** the solves tester, a model.

**Symptom:** With `find_harmful_shifts` changed to drop every shift, the differential tests still passed.

**Cause:** The driver gave the oracle whatever shift the retry had.

**Fix:** The driver follows such a retry only if the central solver, with the original shift, has a scarce price in
every interval whose shift was dropped, or no solution. Otherwise the solve counts as a false failure.

**Cost:** One more central solve per dropped shift.

**Test:** `tests/oracle/test_differential.py`, `test_comparison_detects_a_harmless_shift_that_is_dropped`.
