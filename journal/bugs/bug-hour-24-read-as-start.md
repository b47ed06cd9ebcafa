# Rows from 01:00 to 24:00 applied an hour late

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** Under a plain `Time` header such a forecast was accepted as starts, with at most a warning in the log.

**Cause:** Only the spelling `00:00` after a date's last hour was refused.

**Fix:** A file with `24:00` and without `00:00` is refused until `time_marks` is declared. Reading it as ends was
rejected, since the same sender's files without that row would still be read as starts.

**Cost:** Such a sender needs one line in its config.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_hour_24_is_a_start_only_in_a_file_that_has_hour_0`.
