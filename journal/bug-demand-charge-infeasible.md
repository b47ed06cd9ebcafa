# A demand charge made every simulated solve infeasible

**Found by:** the solves tester, a model.

**Symptom:** With 0.055 per kWh and 15 per kW, 15 of 15 solves failed as `infeasible`.

**Cause:** A peak in one interval costs 60 per kWh, which was above `infeasible_price`. `find_highest_price`, from which
a simulation sets that parameter, ignored the charge.

**Fix:** It adds the charge per interval to the highest tariff.

**Cost:** None. A real district's founders still set `infeasible_price` themselves.

**Test:** `tests/market/test_imposed_limits.py`, `test_demand_charge_is_below_the_infeasible_price`.
