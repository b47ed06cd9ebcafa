# A restarted agent first published empty set-points

**Found by:** the clients tester, a model.

**Symptom:** For some milliseconds, or 0.6 s with slow syncs, equipment saw no set-point, and so dropped overrides too.

**Cause:** The served set-points began empty, and were set only after the first write of the state.

**Fix:** They begin as those of the stored record, which needs no write.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_restarted_agent_serves_its_set_points_before_its_first_write`.
