# The trial's test timed out if a drift solve opened at the outage

**Found by:** a repeated run of the suite

**Symptom:** No solve had the trigger `request`, although the outage was planned 1.5 s after it began.

**Cause:** The test was wrong. Its step of the clock made a drift solve due, which the site's withdrawal restarted under
the same trigger.

**Fix:** It accepts that restart as well, and still requires the outage in the agent's record.

**Test:** `tests/deployment/test_trial.py`

**Cost:** None.
