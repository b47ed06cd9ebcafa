# `site savings` used the founders' price cap

**Found by:** the operator tester, a model.

**Symptom:** After a quorum had raised the cap, it gave a cost of 720 for a day that was billed 1,200.

**Cause:** It read the genesis. The check of a forecast's prices likewise kept the `infeasible_price` of the time of `site
init`.

**Fix:** The agent stores the parameter changes that it [reads from the ledger](bug-leaver-equipment-switched-off.md). Each
day uses the cap at its start, and each forecast the latest parameters.

**Cost:** None beyond those reads.

**Test:** `tests/deployment/test_live_changes.py`, `test_savings_use_the_price_cap_of_each_day` and
`test_forecast_is_checked_against_the_changed_infeasible_price`.
