# The test of an unreachable port could ask a peer before its probe had ended

**Found by:** CI

**Symptom:** Validator 3 reported `port_unreachable`, while validator 0 listed no unreachable validator.

**Cause:** By reading the code: the problem needs the reports of two peers, and each peer probes on its own timer. The
test assumed that validator 0 was one of the two.

**Fix:** It waits until all three peers list the validator.

**Test:** `tests/deployment/test_live_health.py`, `test_unreachable_port_and_duplicate_key_are_reported`

**Cost:** None.
