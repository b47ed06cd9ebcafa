# A charger that booted right after an acceptance did not get its limit again

**Found by** a test that timed out once under load.

**Symptom.** `test_transaction_survives_a_repeat_a_lost_link_and_restarts` waited in vain for a `TxProfile` after a `BootNotification`. Its log had an `InvalidStateError` from `sock_accept`, which was [another race](bug-accept-after-cancellation.md).

**Cause.** The OCPP library validates an answer on a thread. A `BootNotification` that was handled meanwhile invalidated the profiles first, and the earlier acceptance was recorded after it.

**Fix.** An answer is ignored if the charger has booted since the call.

**Test.** `test_boot_that_follows_an_acceptance_at_once_gets_the_limit_again` in `tests/chargers/test_quirks.py`.

**Cost.** None.
