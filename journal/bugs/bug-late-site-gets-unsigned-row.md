# A certified plan gives a late site a row that it has not signed

**Found by:** The reviewer of the changes for slow sites, a model, with 14 sites in simulated time.

**Symptom:** With its smallest site 3 s late, 6 of the district's 21 plans lacked that site's bid, and all six were certified. The signed row followed 4 s later. At 1.5 s, none of 11 lacked it.
Before slow sites were detached, 1 of 23 plans lacked it at 3 s, and that one was provisional.

**Cause:** Only a first solve or a repeat awaits a [detached site](../../docs/solve-rules.md#detached-sites) beyond `grace_ms`. Any other solve holds it, like a silent site, at its last row and fallback, and can cut that fallback.
The repeat gives way to any other trigger, so the signed row has no deadline.

**Still open:** Waiting for the site would delay every other site's schedule. In 29 such certified plans, the prices were within 1.0% of the optimum in which all sites answer.

**Test:** `tests/market/test_slow_sites.py`, `test_certified_plan_gives_a_small_slow_site_a_row_that_it_has_signed`, which is expected to fail at 3 s.
