# An override hid a vehicle's shortfall

**Found by:** By the user tester, a model.

**Symptom:** With the fleet overridden to 0 kW past a van's departure, the status had no warning.

**Cause:** The division applied an override only to the present interval, and counted on the plan afterwards.

**Fix:** The warning divides the override's power until its end, and the fleet's rating afterwards. The site's connection may allow less; the plan after the override then reports that.

**Test:** `tests/fleet/test_fleet.py`, `test_override_warns_of_the_energy_that_the_vehicle_then_lacks`.

**Cost:** Two more divisions for each status during an override.
