# A supplier's credit kept a feasible district from planning

**Found by:** the solves tester, a model.

**Symptom:** With the deviation fee doubled, the only boiler could bid 704 of 1,000 kW, and no schedule was ever
published.

**Cause:** A supplier's range grows only by running, and it cannot run without a schedule.

**Fix:** If a solve is infeasible while trusted sites are at their allowed range in the direction that would help, a
retry widens those ranges by twice the imbalance, up to three times (`plan_range_extension`).

**Rejected or failed:** Lifting the limits to the bounds would let a shell sell its whole connection in any shortage.

**Cost:** Up to three more retries. In a shortage that would otherwise stop the planning, a site can sell that much
beyond its credit.

**Test:** `tests/market/test_imposed_limits.py`, `test_credit_does_not_keep_the_only_supplier_from_ending_a_shortage`.
