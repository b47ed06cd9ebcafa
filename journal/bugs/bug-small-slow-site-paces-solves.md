# A slow site of 1 kW paces a long search

**Found by** the tester of solves, a model, on real processes.

**How it shows.** A kiosk with a fixed load of 1 kW answers 1.8 s late. In a generated district of 12 sites with a simulated clock, an outage of the CHP units then gives a provisional plan after 20 s, and another after 55 s. Without the delay a certified plan takes 4 s.

**Cause.** `await_lagging_sites` paces every round from `TYPICAL_STEP_COUNT` steps on for any lagging site, whatever its share of the steps.

**Still open.** No fix was tried. A certificate needs that site's answer to the last prices, but the rounds before those need not wait for it.

**Test.** `test_outage_gets_a_certified_plan_within_20_s_beside_a_slow_site_of_1_kw` in `tests/market/test_late_solves.py`, an expected failure.
