# Sessions in an edited device file were ignored

**Found by:** the clients tester, a model.

**Symptom:** After any report of `sessions`, a session that was added to the device file got 0 of 60 kWh.

**Cause:** Reported sessions always replaced the file's.

**Fix:** An edit of the file's sessions discards the reported ones, since it is the later input.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_later_of_an_edit_and_a_report_sets_the_sessions`.
