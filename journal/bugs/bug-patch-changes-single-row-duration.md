# A patch of three hours shortened later single rows

**Found by:** the clients tester, a model

**Symptom:** Beside an hourly forecast, a limit held for 15 minutes.

**Cause:** Any file of 12 rows counted as a regular forecast, whose spacing is kept.

**Fix:** Only a file that covers 12 hours does.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_patch_does_not_change_how_long_a_single_row_holds`

**Cost:** None.
