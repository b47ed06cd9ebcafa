# The limiter replaced an overload that had ended

**Found by:** The clients tester, a model.

**Symptom:** After a correction with partial relief the extra load ended, and the agent charged its battery in its place: 450 kW behind a limit of 300.

**Cause:** The corrected row plus the deviation that the correction had allowed for was both bounds of the range.

**Fix:** The deviation widens the range from the corrected row, and is no target.

**Test:** `tests/site/test_site_limit.py`, `test_deviation_that_a_correction_has_allowed_for_is_not_replaced_when_it_ends`. The test of restarts now steps away from the row for both signs, since a step towards it is no longer compensated.

**Cost:** None.
