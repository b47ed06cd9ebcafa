# An overdue device that repeated its `expected_return` counted as in service

**Found by:** the sites tester, a model.

**Symptom:** The tester found it by reading. A test confirmed that a report of `in_service` = false was refused once its
`expected_return` had passed.

**Cause:** `expected_return` had to be after `time`. That was harmless until a device [returned to
service](bug-expected-return-ignored.md) at that time by itself.

**Fix:** Such a report is an outage with an unknown end.

**Cost:** The device must report its return. Between its expected return and its next report, plans count on it.

**Test:** `tests/site/test_member_devices.py`, `test_overdue_device_that_repeats_its_expected_return_is_out_of_service`.
