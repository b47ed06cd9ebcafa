# A site that could not bid was "healthy"

**Found by:** the clients tester, a model, as a lead.

**Symptom:** `site status` exited 0 without a forecast or a broker, with a hung optimizer, and while every schedule held the
site.

**Cause:** The status had only the problems of the ledger and the clock.

**Fix:** It has `no_forecast`, `no_broker`, `optimizer_stalled`, `site_held` and `schedule_missed` too. A meter has
`no_broker`.

**Cost:** `site status` exits 1 until the first forecast.

**Test:** `tests/deployment/test_live_faults.py`, the tests of edited devices and of a site that stays held;
`tests/deployment/test_mqtt.py`, that of a crashed broker.
