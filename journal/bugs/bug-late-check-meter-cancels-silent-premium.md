# Neighbours paid for a dead meter's energy if the check meter was late

**Found by** the bills tester, a model.

**How it showed.** A site's meter was dead for six intervals, and the check meter delivered that time late.
The neighbour paid 114.29 of 120.00, and 3.60 with a timely check meter.

**Cause.** The `silent_premium` came from the gap of the estimated bill. That is 0 while the check meter is
estimated at the sum of its sites, and its correction did not revise the premium.

**Fix.** What a check meter's late readings show beyond its estimate and the tolerance is added to the premium
of each site whose estimate of that interval no readings have measured.

**Cost.** An interpolated estimate is kept until its check meter has reported.

**Test.** `test_silent_premium_does_not_depend_on_when_the_check_meter_reports` in
`tests/market/test_late_readings.py`.
