# At `expected_return` an outage became endless

**Found by:** the clients tester, a model.

**Symptom:** A freezer had no power for 24 hours and no hard limit, and the status was "healthy".

**Cause:** The controller took a device that had not reported its return as out for good. The manual promises the opposite.

**Fix:** The device is in service from that time on, unless it reports a later one.

**Cost:** A device that is late, and does not say so, is planned with. An older test expected the endless outage, and was
replaced.

**Test:** `tests/site/test_member_devices.py`, `test_plan_counts_on_a_device_from_its_expected_return`.
