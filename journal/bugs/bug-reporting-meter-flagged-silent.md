# A meter that reported every minute was flagged silent

**Found by** the money tester, a model.

**How it showed.** It signed at second 6 of each minute, and was flagged `meter_silent` after eight intervals. Its feeder's gap also stayed in doubt for good.

**Cause.** Silence was counted as intervals without a reading within 5 s of their end.

**Fix.** A meter is silent only in an interval that brought no believed energy from it. A span of up to three minutes across a boundary ends the doubt, and its interpolation counts as rounding.

**Cost.** Such a meter's bills are still marked as estimated.

**Test.** `tests/market/test_late_readings.py`, `test_meters_that_sign_at_any_second_raise_no_flag_and_leave_no_gap_in_doubt`.
