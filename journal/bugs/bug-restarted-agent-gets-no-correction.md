# An agent's restart cancelled corrections for five minutes

**Found by:** the core tester, a model.

**Symptom:** The flexible site was silent for 20 s during a load step. The mean flow was 1,233 of 1,110 kW.

**Cause:** The failed correction gave the limit up, and the site's return did not end that.

**Fix:** A failed correction names its missing sites, unless an earlier solve's are still named, so that they request a solve. A site's return reopens its feeder's limits and the grid's; the grid connection's reopens all.

**Cost:** A return can cause one more failed correction, within the limit's allowance.

**Test:** `tests/market/test_correction_retries.py`, `test_correction_that_failed_without_a_site_is_repeated_when_it_returns`.
