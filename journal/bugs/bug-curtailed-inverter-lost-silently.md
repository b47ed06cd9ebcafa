# A curtailed inverter lost its link without a problem

**Found by:** The protocols tester, a model.

**Symptom:** An inverter that was curtailed to 2 of 50 kW in full sun stopped answering, and the status stayed healthy.

**Cause:** The night was recognized by a low set-point.

**Fix:** Only a low forecast excuses silence.

**Test:** `tests/deployment/test_silent_inverter.py`, `test_only_a_low_forecast_excuses_a_silent_inverter`.

**Cost:** None.
