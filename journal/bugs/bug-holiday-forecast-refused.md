# A forecast for a holiday alone was refused

**Found by:** By the user tester, a model.

**Symptom:** Tomorrow's rows of a predicted load were refused because the file lacked today's.

**Cause:** A column had the user's values up to one end, so it could not hold them after a predicted stretch.

**Fix:** The store keeps each column's gaps, in which the latest prediction or derivation applies. Copying the prediction into the gap would have frozen it against later measurements.

**Test:** `tests/deployment/test_several_senders.py`, `test_days_between_own_files_stay_predicted`.

**Cost:** One list of intervals for each such column in the stored forecast.
