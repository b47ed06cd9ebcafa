# A TLS key that all users could read was accepted

**Found by:** the clients tester, a model.

**Symptom:** `http.private_key` with mode 0644 gave no error.

**Cause:** Its mode was not checked.

**Fix:** Agents, meters and `serve` refuse it like any other key file.

**Cost:** A key that is shared through a group needs a private copy.

**Test:** `tests/deployment/test_live_faults.py`, `test_tls_key_that_others_can_read_is_refused`.
