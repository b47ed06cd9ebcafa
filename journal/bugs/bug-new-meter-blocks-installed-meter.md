# A new meter's waiting readings blocked those of the installed one

**Found by:** the meters tester, a model.

**Symptom:** With both meters running before the service record, nothing was forwarded once 64 readings of the new one
were queued.

**Cause:** The waiting readings filled the window of those in flight.

**Fix:** They leave the window until the ledger knows the key.

**Test:** `tests/meter/test_service.py`, `test_deferred_meter_does_not_delay_another_and_keeps_its_order`.

**Cost:** None measured.
