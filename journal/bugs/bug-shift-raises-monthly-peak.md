# A shift raised the month's peak import

**Found by:** the second plans tester, a model.

**Symptom:** Standby plant kept the import at its base peak. After a load drew too little, the shift caused 362 of
`peak_charge`.

**Cause:** The [rule for congestion](bug-rescheduling-cost-counts-as-congestion.md) knew only the connection's limit.

**Fix:** With a peak charge, the higher of the base peak and the plan's highest import is a limit too.

**Test:** `tests/market/test_shift_prices.py`, `test_shift_does_not_raise_the_monthly_peak`.

**Cost:** Drift is carried past the plan's peak even if the month has had a higher one.
