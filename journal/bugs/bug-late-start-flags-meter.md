# A late start flagged the meter that reported last

**Found by** the operator tester, a model.

**How it showed.** A district first ran 20 days after its `start`. While it billed those intervals, the sites' meters reported 3 s before the check meter, which got `meter_silent` for 215 intervals.

**Cause.** No meter is flagged while most are missing. But a meter counted as present once it had reported any later interval, so the others seemed to have gone on.

**Fix.** For that majority, a meter also counts as missing if its readings cover nothing of the billed interval (`market/credit/meter_cases.py`).

**Cost.** After a halt that most meters have no readings of, a silent meter is flagged only with the first interval that they cover.

**Test.** `test_late_start_flags_no_meter_for_intervals_that_no_meter_measured` in `tests/market/test_silent_meter_case.py`.
