# `localhost` failed where IPv6 is disabled

**Found by:** the tester of large districts, a model.

**Symptom:** The agent exited 1, and advised another port.

**Cause:** Every address of the host had to bind.

**Fix:** An address that the machine lacks is skipped unless all are. The error then names the host.

**Cost:** None.

**Test:** `tests/network/test_http_server.py`, `test_address_that_the_machine_lacks_is_skipped_unless_it_is_the_only_one`.
