# An upgrade with a renamed column lost a device's outage

**Found by:** the sites tester, a model.

**Symptom:** A device that was out of service under 0.2.0 got 200 kW once the forecast had its new column.

**Cause:** A record of 0.2.0 has no definition of the device, so the device was left out of the plan, and its record was
deleted like that of a removed one.

**Fix:** The site's record keeps it in `pending_devices` while the device file has it, also across restarts. It applies
again when the column arrives.

**Cost:** One more field in the record. Until then the device has no set-points and its inputs are refused, and its state is
not projected over that time.

**Test:** `tests/deployment/test_live_faults.py`,
`test_device_without_a_stored_definition_keeps_its_inputs_until_its_column_arrives`.
