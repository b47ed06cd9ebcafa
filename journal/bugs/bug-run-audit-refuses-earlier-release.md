# `audit` advised an option that it refused

**Found by:** the operator tester, a model.

**Symptom:** For a simulation of 0.2.0 it said "see --earlier-release", and exited 2 with that option.

**Cause:** Only the audit of a data directory took earlier installations.

**Fix:** That of a run takes them too.

**Test:** `tests/simulation/test_run_audit.py`.

**Cost:** None measured.
