# A new bidding key dropped confirmed readings and overrides

**Found by:** a second operator tester, a model.

**Symptom:** The documented steps left them in the old state directory.

**Cause:** `site init` refused a directory that another key had used.

**Fix:** It accepts one that an earlier key of the same site has used, and adds only the new key's solve file and the roster.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`, `test_init_with_a_new_bidding_key_keeps_the_inputs`.
