# Two outages across the upgrade opened a case on exact meters

**Found by** the bills tester, a model.

**How it showed.** Under 0.2.0 a site's meter was offline for six intervals, and its check meter for the last
two. After the upgrade, the site's correction opened `district_gap`.

**Cause.** The migration makes one estimate of each meter's whole outage. A check meter's estimate followed any
site's estimate that ended within it, and so received the correction of intervals that it had measured.

**Fix.** It follows only an estimate that lies wholly within its own. Otherwise it waits for its own readings,
as under 0.2.0. Splitting the migrated estimate was not chosen, because its intervals' schedules are not stored.

**Cost.** None.

**Test.** `test_check_meter_does_not_follow_a_migrated_estimate_that_is_longer_than_its_own` in
`tests/market/test_late_readings.py`.
