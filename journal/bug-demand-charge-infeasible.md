# A demand charge made every simulated solve infeasible

**Found by:** the solves tester, a model.

**Symptom:** With 0.055 per kWh and 15 per kW, 15 of 15 solves failed as `infeasible`.

**Cause:** A peak in one interval costs 60 per kWh, which was above `infeasible_price`. `find_highest_price`, from which
a simulation sets that parameter, ignored the charge.

**Fix:** It adds the charge per interval to the highest tariff. A real district's founders do not see the charge, so a charter's default is now 960 instead of 256.

**Still open:** An older district must propose that value itself. A charge above 240 units of account per kW needs a larger unit, since prices end at 1,024.

**Cost:** In a new district, a price must rise further before a solve is proven infeasible, and an agent refuses a tariff only from 960 on.

**Test:** `tests/market/test_imposed_limits.py`, `test_demand_charge_is_below_the_infeasible_price`.
