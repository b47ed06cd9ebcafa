# A restart on a full disk erased all set-points

**Found by:** the clients tester, a model.

**Symptom:** `set-points.json` was empty for as long as the state disk was full.

**Cause:** That of [the empty set-points at a restart](bug-restart-empty-set-points.md): the first write never succeeded.

**Fix:** The same. The agent still exits 1 when a write fails, and leaves the stored set-points in the file.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_restarted_agent_serves_its_set_points_before_its_first_write`.
