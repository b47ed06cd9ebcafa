# A misnamed inbox file was refused silently

**Found by:** the clients tester, a model.

**Symptom:** `01-override.json` left the inbox like an accepted file. Neither the status nor the log showed a refusal.

**Cause:** Refusals were recorded by the input's kind, which such a file lacks. Only `refused/unknown.error` had the cause.

**Fix:** It is logged, and is in the status as `file` until an input is accepted. The guide shows where the number belongs.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_file_without_a_kind_is_reported_until_an_input_is_accepted`.
