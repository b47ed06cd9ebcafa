# A resumed simulated site treated the row in force as late

**Found by:** an existing test, after the fix of [late rows](bug-late-row-rewrites-interval.md).

**Symptom:** After `simulate --resume`, five sites' device states did not follow from the previous schedule.

**Cause:** A simulated agent stores no commitments, so it assumed local control until it had fetched its row again. Its building had kept the set-points.

**Fix:** In a resumed run, a site's first row applies from the start of the current interval.

**Test:** `tests/district/test_processes.py`, `test_killed_run_resumes_with_its_ledger_meters_and_device_states`.

**Cost:** None.
