# The grid connection paid for another site's load step

**Found by:** the core tester, a model.

**Symptom:** Two steps of one minute passed both the site's feeder limit, which nobody could relieve, and the grid's. The grid connection paid 668 for the shed load, and the stepping site 66.

**Cause:** A given-up feeder cannot carry its sites' deviations as rows, so they became a margin of the grid. The connection bought that back at the scarcity price. When the step ended, no missed row covered its negative rent.

**Fix:** The ledger records the projected deviation. On the part that is neither traded nor metered, the site forfeits the premium of a missed row, up to the connection's uncovered deficit. Both bills show it as `feeder_shortfall` in electricity. That deviation also no longer counts as a new step that has cancelled the correction, which shed 32 kW too much.

**Rejected:** Trading the deviation would publish rows beyond the feeder's limit.

**Cost:** One number per such site and unsettled interval. The connection still buys back the guard of 0.25% below its limit.

**Test:** `tests/market/test_correction_bills.py`.
