# The dashboard showed a breach of the shared limit that did not happen

**Found by:** By the dashboard tester, a model.

**Symptom:** It drew 497.1 kW as planned against a shared limit of 480 kW, although the schedule's net sum was 478.8 kW.

**Cause:** The published total was the sum of the sites that draw, and the limit applies to the net sum.

**Fix:** Under a shared limit, the totals of schedules and bills have the members' net electricity. Reading every row in the gateway would have cost a whole schedule for each solve.

**Test:** `tests/gateway/test_dashboard_figures.py`, the test of the shared limit.

**Cost:** Intervals from before the upgrade keep the earlier total for a day.
