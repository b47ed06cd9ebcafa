# Removing `refused/` ended the agent at the next refused file

**Found by:** the clients tester, a model

**Symptom:** The agent exited with status 1.

**Cause:** The directory was created only at the start.

**Fix:** It is created before each use.

**Test:** `tests/deployment/test_live_site.py`, `test_inbox_takes_only_finished_files`

**Cost:** None.
