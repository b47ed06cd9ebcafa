# A ruling on one case distributes another case's gap

**Found by:** the money tester, a model, on four validators.

**Symptom:** Dismissing an honest site's meter case spread another site's theft over the feeder. The thief's `restitution` was 0 instead of 108.

**Cause:** Every ruling on a meter's case emptied its feeder's suspense account.

**Fix:** The cases of a balance have ranks: the gap's own, then a meter's that is not dismissed, then a dismissed one. A ruling decides the gap only if no case that is open, or ruled in the same interval, has a higher rank. Waiting for every other case was rejected, since a later dismissal would then have freed the thief.

**Test:** `tests/final_run/test_rulings.py`, for every order of the rulings.

**Cost:** None. Of two sites that are both liable in their meters' cases, without a case for the gap, the first still pays all of it.

**Expected failure.** `test_two_liable_sites_each_pay_a_part_of_a_gap_without_a_case` in `tests/final_run/test_rulings.py`.
