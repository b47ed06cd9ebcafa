# While the plan exports, an unplanned import costs the grid's holder

**Found by:** the money tester, a model, on four validators.

**Symptom:** Hiding 400 kW from its forecast cost a factory 140 instead of 175. The holder received 4 for a cost of 25.

**Cause:** A deviation was traded at the plan's last price, also where it reversed the connection's flow.

**Fix:** The sites that drew beyond their rows pay the holder the rest of its import price on the unplanned import, up to the price cap, as `feeder_shortfall`. The utility's invoice counts that as the holder's income. An unplanned export at the import price had the same fault, except after a correction. The sites below their rows now cover it, less what they pay for missed rows and unused relief.

**Test:** `tests/final_run/test_unplanned_flows.py`.

**Cost:** The line is only in final bills, and a site's statement cannot recompute it, since it depends on the other sites' energy.
