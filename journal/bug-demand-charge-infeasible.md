# A demand charge made every simulated solve infeasible

**Found by:** the solves tester, a model.

**Symptom:** With 0.055 per kWh and 15 per kW, 15 of 15 solves failed as `infeasible`.

**Cause:** A peak in one interval costs 60 per kWh, which was above `infeasible_price`. `find_highest_price`, from which
a simulation sets that parameter, ignored the charge.

**Fix:** It adds the charge per interval to the highest tariff.

**Failed attempt:** A charter's default of 960 instead of 256 was undone. The same charter and cards then no longer gave the genesis of an earlier release, which `tests/fixtures/test_releases.py` requires.

**Still open:** A real district must raise `infeasible_price` itself for a charge above 64 units of account per kW. One above 240 needs a larger unit, since prices end at 1,024.

**Cost:** None.

**Test:** `tests/market/test_imposed_limits.py`, `test_demand_charge_is_below_the_infeasible_price`.
