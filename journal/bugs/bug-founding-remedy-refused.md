# The remedy for the founding failed once `init` had run

**Found by:** the operator tester, a model.

**Symptom:** Founders who changed `data_directory` after `validator init` were told to repeat `init`, which refused.

**Cause:** The remedy assumed that `init` had been skipped.

**Fix:** It names that condition, and otherwise the directory that `init` has written. Advising the removal of the
marker was rejected: after the founding, that would hide lost votes.

**Cost:** None.

**Test:** `tests/health/test_remedies.py`.
