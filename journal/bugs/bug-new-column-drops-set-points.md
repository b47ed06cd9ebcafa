# A device with a new column removed all set-points

**Found by:** the clients tester, a model.

**Symptom:** After the restart the agent had no set-points, refused states, forwarded no readings, and was "healthy".

**Cause:** A stored forecast that lacked one column was ignored, and without a forecast there was no controller.

**Fix:** The record has each device's definition. While a column is missing, the device keeps its stored definition or, if it
is new, is left out. The forecast that brings the column puts the device file in force. The status has `no_forecast` until
then, and before the first forecast.

**Rejected:** Planning such a device as out of service would make the others compensate for a load that is still there.

**Cost:** `site status` exits 1 before the first forecast. A record of 0.2.0 has no definitions, so at that one start an
edited device has no set-points until its column arrives.

**Test:** `tests/deployment/test_live_faults.py`,
`test_edited_devices_wait_for_their_columns_while_the_others_keep_their_set_points`.
