# A ruling on one case distributes another case's gap

**Found by:** the money tester, a model, on four validators.

**Symptom:** Dismissing an honest site's meter case spread another site's theft over the feeder. The thief's `restitution` was 0 instead of 108.

**Cause:** Every ruling on a meter's case emptied its feeder's suspense account.

**Fix:** The cases of a balance have ranks: the gap's own, then a meter's that is not dismissed, then a dismissed one. A ruling decides the gap only if no case that is open, or ruled in the same interval, has a higher rank. Waiting for every other case was rejected, since a later dismissal would then have freed the thief.

**Test:** `tests/final_run/test_rulings.py`, for every order of the rulings.

**Second fix:** Of two sites that were both liable in their meters' cases, the first still paid all of the gap. A ruling of liability now stays in the state until the other sites' cases are ruled, so a later dismissal frees nobody. The liable sites share the gap by their energy, since no reading shows each one's part.

**Cost:** The restitution waits for the last of those rulings. The penalty does not, and the site's payouts stay blocked up to the gap.
