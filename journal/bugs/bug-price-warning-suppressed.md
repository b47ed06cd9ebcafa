# A predicted load suppressed every warning about a forecast

**Found by:** The tester in the role of an energy manager, a model.

**Symptom:** A price of 90.25 per MWh counted per kWh, without a warning.

**Cause:** Warnings were dropped while any column was pending, and a predicted load always is.

**Fix:** The warnings of the checks that could run are logged, stored with the forecast, and shown in the status until the next file.

**Test:** `tests/deployment/test_several_senders.py`, `test_warning_about_a_file_lasts_in_the_status_beside_a_predicted_load`.

**Cost:** None.
