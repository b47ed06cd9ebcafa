# `simulate --resume` changed the report

**Found by:** the solves tester, a model.

**Symptom:** Two of four intervals were missing, and the day's cost was 1,440 instead of 864.

**Cause:** The checkpoint had neither the scheduled energy of open intervals nor each day's first plan.

**Fix:** It has both. An interval whose boundary falls into the outage has no metered energy.

**Test:** `tests/district/test_dashboard.py`, `test_resumed_run_is_followed_and_its_halt_is_recorded`.

**Cost:** The checkpoint grows by about 2.5 kB per site and simulated day.
