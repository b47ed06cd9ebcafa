# A meter waits for a confirmation that its validators have given

**Found by:** the tester of the fix for [a tie among the validators' clocks](bug-minority-clocks-redate-readings.md), a model, on real processes. No release had this bug.

**Symptom:** Of five validators one was down, one slow and one fast. A meter whose clock was 3 or 60 s off still had its reading queued after 70 s.

**Cause:** That fix demanded half of all clocks at the corrected time, although wrong clocks on both sides prove a median too. It also took 3 s for a third time, which the ledger accepts.

**Fix:** A time is confirmed if the meter's own clock is within the ledger's tolerance of it, or if it is the median whatever the missing clocks say.

**Test:** `test_four_of_five_validators_confirm_the_right_time` in `tests/client/test_confirmed_time.py`.

**Cost:** None. While a real tie lasts, the meter's status says only that its readings are unsaved.
