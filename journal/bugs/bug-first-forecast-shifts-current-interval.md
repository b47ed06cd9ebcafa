# The first forecast gave the current interval the next one's value

**Found by:** a second clients tester, a model.

**Symptom:** A load of 200 kW had a set-point of 0.

**Cause:** A forecast applies from the next interval, and without an earlier one the current interval copied that.

**Fix:** It takes the file's value if that passes the checks of the devices.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`,
`test_first_forecast_applies_to_the_current_interval_if_its_value_is_valid`.
