# A late grid meter cancelled the premium of a dead meter without a feeder

**Found by** the project's own records.

**How it showed.** A site on no feeder drew 300 kWh beyond its schedule while its meter was dead. If the grid's meter delivered that time late, the site paid no `silent_premium` for it, and all members shared the energy.

**Cause.** The premium came from the district's gap in the estimated bill, and only a check meter's correction revised a premium.

**Fix.** Such a site's estimate keeps the district's gap and throughput of its interval. The corrections of the other meters in that balance change both, and the premium with them.

**Cost.** 24 bytes for each estimate, which is kept until those meters have reported.

**Test.** `test_silent_premium_without_a_feeder_does_not_depend_on_when_the_others_report` in `tests/market/test_late_readings.py`.
