# The agent deleted a new meter's readings before its service record

**Found by:** the clients tester, a model.

**Symptom:** A site was billed 390 of 630 kWh after an exchange whose record was signed 45 minutes later.

**Cause:** The agent forwarded them at once, and the queue deleted each after its rejection.

**Fix:** The readings of the config's `meter_card` wait, in order, until the roster has its key.

**Failed attempt:** Sending the oldest one again until it was accepted relied on [another
bug](bug-uninstalled-reading-accepted-later.md).

**Test:** `tests/deployment/test_live_site.py`, `test_new_meters_readings_wait_for_its_service_record`.

**Cost:** One read of the roster per 15 s until the record.
