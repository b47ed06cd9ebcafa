# A site joined above its check meter's rating

**Found by** the operator tester, a model.

**How it showed.** A 900 kW site joined a feeder whose check meter was rated 600 kW. The meter's true readings were refused, it was flagged, and no command could install a larger one.

**Cause.** Only the founding compared a site's limits with the check meter. No service record could exceed the approved rating, and no change raised that of a check meter.

**Fix.** A join or a raised limit is invalid above the check meter's rating. A quorum's service record may exceed the approved rating, and then raises it.

**Cost.** None.

**Test.** `tests/membership/test_check_meter_ratings.py`.
