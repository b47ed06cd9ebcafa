# An old retained forecast replaced newer prices

**Found by:** The tester in the role of an energy manager, a model.

**Symptom:** After a one-off load forecast had ended, a restart applied the broker's retained price file over confirmed prices. `forecast_expires` stayed at that load's end.

**Cause:** The expiry was the earliest end of all columns ever sent, also of predicted loads, and a passed expiry admitted a retained file for every column.

**Fix:** The expiry leaves out predicted loads, and a repeated retained file replaces only columns that have ended.

**Test:** `tests/deployment/test_several_senders.py`, `test_end_of_a_predicted_column_is_no_expiry` and `test_file_of_unknown_age_replaces_only_the_columns_that_have_ended`.

**Cost:** `forecast_expires` is null if the agent derives every column.
