# The agent deleted a new meter's readings before its service record

**Found by:** the clients tester, a model.

**Symptom:** A site was billed 390 of 630 kWh after an exchange whose record was signed 45 minutes later.

**Cause:** The queue deleted a reading after any verdict, although that of a meter which is not installed yet is not
final.

**Fix:** The oldest reading of the config's `meter_card` is sent again every 15 s until the ledger knows the key, and
the later ones wait in order.

**Test:** `tests/meter/test_service.py`, `test_new_meters_forwarded_readings_wait_for_its_service_record`.

**Cost:** One rejected entry per 15 s until the record.
