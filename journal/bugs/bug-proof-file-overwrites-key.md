# `--proof-file` overwrote a key

**Found by:** the operator tester, a model.

**Symptom:** `read prices --proof-file owner.key` replaced the owner's only key, and exited 0.

**Cause:** The file was replaced without a check.

**Fix:** Only an earlier proof file is replaced, or an empty file, such as `mktemp` creates.

**Cost:** None.

**Test:** `tests/audit/test_proof_file.py`.
