# Small changes of a forecast never added up to a solve

**Found by:** a second clients tester, a model.

**Symptom:** After ten updates of 4%, a load of 296 kW had a set-point of 200.

**Cause:** Each forecast was compared with the one before.

**Fix:** It is compared with that of the site's latest solve, or of the agent's start.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_small_changes_of_the_forecast_add_up_to_a_solve`.
