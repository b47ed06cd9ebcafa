# A charging battery paid for another site's outage

**Found by:** the second plans tester, a model.

**Symptom:** It paid 114 of `failed_solve` after an outage of one hour.

**Cause:** It bid to charge for a later scarce interval, and charged less once the plant was back. That counted as a
false need.

**Fix:** Draw does not count as far as the site [supplies in other scarce intervals](bug-battery-pays-failed-solve.md).

**Test:** `tests/market/test_honest_members.py`, `test_store_that_charges_for_a_scarce_interval_claims_no_need`.

**Cost:** None measured.
