# A demand charge made every simulated solve infeasible

**Found by:** the solves tester, a model.

**Symptom:** With 0.055 per kWh and 15 per kW, 15 of 15 solves failed as `infeasible`.

**Cause:** A peak in one interval costs 60 per kWh, which was above `infeasible_price`. `find_highest_price`, from which
a simulation sets that parameter, ignored the charge.

**Fix:** It adds the charge per interval to the highest tariff. A real district's founders do not see that charge, so the grid's own model also limits its marginal cost to
15/16 of `infeasible_price`: an import may pass the peak at that price. Every other site has given way by then, so the plan is still optimal, unless a load's cost lies in the last sixteenth.

**Failed attempt:** A charter's default of 960 instead of 256 was undone. The same charter and cards then no longer gave the genesis of an earlier release, which `tests/fixtures/test_releases.py` requires.

**Cost:** The price of a peak in one or two intervals understates its cost. It is far above the price cap of bills either way.

**Test:** `tests/market/test_imposed_limits.py`, `test_demand_charge_does_not_make_a_solve_infeasible`.
