# At a second exchange, the agent refused the installed meter

**Found by:** the clients tester, a model.

**Symptom:** With `meter_card` set to the third meter, the readings of the second got status 400.

**Cause:** The agent knew only `meter_card` and the meter at the time of `site init`.

**Fix:** It stores each key that the ledger shows for the site's meter.

**Test:** `tests/deployment/test_live_site.py`, `test_meter_that_the_ledger_has_installed_is_accepted_after_a_restart`.

**Cost:** None measured.
