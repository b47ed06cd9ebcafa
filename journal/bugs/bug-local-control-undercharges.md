# Under local control, true reports left a vehicle short

**Found by:** a second clients tester, a model.

**Symptom:** It got 16.4 of 20 kWh.

**Cause:** Each measurement replanned the running interval as if it had just begun.

**Fix:** After the first 10 s of an interval, a measurement replans from the next one. Limits still cut the current set-point
at once.

**Cost:** Local control reacts up to 15 minutes later, as a schedule does.

**Test:** `tests/site/test_control_faults.py`,
`test_vehicle_under_local_control_gets_its_energy_while_it_reports_each_minute`.
