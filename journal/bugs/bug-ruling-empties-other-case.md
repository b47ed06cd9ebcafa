# A ruling on one case distributes another case's gap

**Found by:** the money tester, a model, on four validators.

**Symptom:** Dismissing an honest site's meter case spread another site's theft over the feeder. The thief's `restitution` was 0 instead of 108.

**Cause:** Every ruling on a meter's case emptied its feeder's suspense account.

**Fix:** The cases of a balance have ranks: the gap's own, then a meter's that is not dismissed, then a dismissed one. A ruling decides the gap only if no case that is open, or ruled in the same interval, has a higher rank. Waiting for every other case was rejected, since a later dismissal would then have freed the thief.

**Test:** `tests/final_run/test_rulings.py`, for every order of the rulings.

**Second fix:** Liable sites whose rulings take effect in one interval share the gap by their energy, since no reading shows each one's part.

If their rulings took effect in different intervals, without a case for the gap, the first still paid all of it.

**Reverted attempt:** A ruling of liability waited for the other sites' cases. A gap case that opened meanwhile outranked it, so the money tester's first thief paid 0 instead of 80.00, and a later one 146.05 instead of 66.00.
Applying the ruling when that case opens would charge the first site for the start of the later gap. A sound fix has to set the balance aside at the first ruling. `test_restitution_awaits_no_other_meters_case` fails with the attempt.

**Third fix:** The first ruling takes effect at once, as before, and its restitution is kept with each site's energy and the number of cases so far (`settlement/restitutions.py`).
If a meter's case of that balance which was open then finds a site liable, the same amount is split again, and both bills get the difference. No ruling waits, so a later gap stays apart from the first.
The second site's payouts stay blocked by that amount until its bill.

**Cost:** Up to 256 restitutions in the state, each for 70 days and with a packed table of the sites' energy. A restitution from before the upgrade is not revised.

**Test:** `test_two_liable_sites_each_pay_a_part_of_a_gap_without_a_case` and `test_other_case_takes_no_part_of_a_restitution` in `tests/final_run/test_rulings.py`.
