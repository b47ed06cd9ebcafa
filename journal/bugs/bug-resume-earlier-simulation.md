# `simulate --resume` damaged a run of an earlier release

**Found by:** the operator tester, a model.

**Symptom:** It removed the report and stalled, and `statement` and `audit` then failed on that run.

**Cause:** The checkpoint's rules version was not checked.

**Fix:** It is refused before anything changes, with the release that can resume it.

**Test:** `tests/simulation/test_checkpoint.py`.

**Cost:** None measured.
