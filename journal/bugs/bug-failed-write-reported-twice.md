# One failed write was reported more than once

**Found by:** the sites tester, a model.

**Symptom:** A test of a full disk had been relaxed from a list of errors to a set.

**Cause:** The saver and each waiting HTTP request passed the same error to the event loop's handler.

**Fix:** `report_error` passes each error once, and the test compares the list again.

**Cost:** None.

**Test:** `tests/deployment/test_live_site.py`, `test_http_refuses_a_large_input_and_reports_a_full_disk`.
