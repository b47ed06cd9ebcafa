# An inbox file that was replaced every second was never taken

**Found by:** the clients tester, a model.

**Symptom:** None of 60 measurements of a freezer past its hard limit was taken.

**Cause:** A file had to be unchanged in two scans, one second apart.

**Fix:** A file that has changed between two scans, other than by growing, is renamed to a name that no sender uses, and is
taken once it is unchanged under that name. The name holds its arrival time, so its order survives a restart.

**Rejected:** Taking each file at first sight would truncate the files of senders that write in place. Parsing JSON to see
that a file is whole would not help forecasts or readings.

**Cost:** A version that the sender overwrites before a scan is still skipped.

**Test:** `tests/deployment/test_live_faults.py`, `test_file_that_is_replaced_between_all_scans_is_taken`.
