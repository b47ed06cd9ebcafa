# A slow site of 1 kW paced a long search

**Found by** the tester of solves, a model, on real processes.

**How it shows.** A kiosk with a fixed load of 1 kW answers 1.8 s late. In a generated district of 12 sites with a simulated clock, an outage of the CHP units then gives a provisional plan after 20 s, and another after 55 s. Without the delay a certified plan takes 4 s.

**Cause.** `await_lagging_sites` paces every round from `TYPICAL_STEP_COUNT` steps on for any lagging site, whatever its share of the steps.

**Fix.** Small lagging sites are detached: [the others search around their last bids](../waiting-for-sites.md), and wait for an answer only while such a bid fails the certificate.

**Cost.** A site that takes over 2 s gets its own row from a repeat, so each trigger then opens two solves.

**Test.** `test_outage_gets_a_certified_plan_within_20_s_beside_a_slow_site_of_1_kw` in `tests/market/test_late_solves.py`, which was an expected failure, and `tests/market/test_detached_sites.py`.
