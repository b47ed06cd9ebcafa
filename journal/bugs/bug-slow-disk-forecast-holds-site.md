# A forecast on a slow disk made the agent miss a solve

**Found by:** the clients tester, a model.

**Symptom:** With syncs of 1 s the site was held in 6 of 6 trials.

**Cause:** The forecast and the day's plan were synced on the event loop.

**Fix:** Both are written on the disk thread. A forecast is confirmed only after its write, as before.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_forecast_is_synced_off_the_event_loop`.
