# A damaged `upgrade.json` stopped a validator without a remedy

**Found by:** the operator tester, a model.

**Symptom:** The validator exited 2, and `validator upgrade` had nothing to do.

**Cause:** The error named only the file's syntax.

**Fix:** It names the remedy. The file is not ignored, since it tells an earlier release not to run after the switch.

**Test:** `tests/deployment/test_validator_commands.py`, `test_damaged_record_of_an_upgrade_names_its_remedy`.

**Cost:** None measured.
