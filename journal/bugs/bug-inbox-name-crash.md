# A refused file with a Latin-1 name ended the agent

**Found by:** the clients tester, a model.

**Symptom:** The agent exited 1 with `UnicodeEncodeError`.

**Cause:** The path, with a surrogate, became part of the error and so of the status.

**Fix:** `InboxFile.source` escapes such bytes. Any error in reading a file now refuses that file, and shows in the status.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_refused_file_may_have_any_name`.
