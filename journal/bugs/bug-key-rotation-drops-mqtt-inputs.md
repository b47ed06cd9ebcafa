# A new bidding key abandoned the agent's MQTT session

**Found by:** The clients tester, a model.

**Symptom:** An outage report that the broker had queued during a key's rotation never arrived, and the broken engine kept its set-points.

**Cause:** The client identifier followed from the bidding key.

**Fix:** The site's record keeps the key that first named the session. The first key on the ledger would need no state, but would change the identifier of a site that has rotated its key before the upgrade.

**Test:** `tests/deployment/test_live_faults.py`, `test_mqtt_session_outlasts_the_bidding_key`.

**Cost:** None.
