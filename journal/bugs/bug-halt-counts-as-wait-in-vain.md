# A halt of the ledger counted as a wait in vain

**Found by:** A review of the waits for slow sites, by a model.

**Symptom:** If the ledger halted for over 10 s while a solve awaited a slow site, no solve awaited that site for five minutes.

**Cause:** The site's timeout is in block time, and passed while no bid could arrive.

**Fix:** No wait counts as in vain in a solve that a halt has interrupted.

**Cost:** A site that is down can be awaited once more for each halt. A gap of up to 10 s is no halt, and still counts towards the timeout.

**Test:** `test_wait_that_a_halt_of_the_ledger_has_ended_is_not_in_vain` in `tests/market/test_repeats.py`.
