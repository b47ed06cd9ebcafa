# One bid could fail a single-interval correction

**Found by:** the project's own records.

**Symptom:** A site that bid other than 0 in a later interval made the correction infeasible at no cost, so the overload
stayed.

**Cause:** Nothing checked the rule that such bids are 0, and no other site may balance them.

**Fix:** Such a bid is rejected as `beyond_limit`. Three hold the site at its expected mean, and the others correct the
interval.

**Cost:** None.

**Test:** `tests/market/test_corrections.py`,
`test_a_bid_in_a_later_interval_does_not_stop_a_single_interval_correction`.
