# A hybrid inverter's limit was taken for that of its solar plant

**Found by** the tester of public reports, a model.

**Symptom.** With 25 kW of solar and 20 kW of charging it exported 25 kW instead of 5, with no problem.

**Cause.** `WMaxLimPct` and `W` are of the AC output, which includes the battery.

**Fix.** SunSpec is refused for solar plant on a store's unit. Writing solar less charging as the limit was rejected: without model 701 the battery's real power is unknown, so neither device could be checked.

**Test.** `test_table_that_cannot_control_its_device_is_refused` in `tests/equipment/test_site_tables.py`.

**Cost.** Such a config must be edited before the agent starts.
