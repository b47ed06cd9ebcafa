# Two new gateways of one meter signed the same numbers

**Found by:** the core tester, a model.

**Symptom:** A gateway and its standby started with the same sample, and the honest meter was suspended for
equivocation.

**Cause:** A new chain's first number was the time in ms.

**Fix:** Each ms has 4,096 first numbers, of which a chain takes a random one. The lower chain is then told to renumber.
Copies that start in one ms can still collide if they draw nearly the same number.

**Test:** `tests/meter/test_service.py`, `test_copies_that_start_in_one_millisecond_do_not_equivocate`.

**Cost:** None measured. An offset that is added to the time would have put a chain that replaces a lost one behind it.
