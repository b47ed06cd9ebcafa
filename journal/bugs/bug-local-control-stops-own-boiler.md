# Local control switched a site's own boiler off

**Found by:** the clients tester, a model.

**Symptom:** A site with a heat load of 200 kW, a boiler and a heat connection had its boiler at 200 kW in every schedule.
Before the district's start, and after a day without a schedule, the boiler got 0 kW, and no other site supplied the heat.
A site that had left was planned in the same way.

**Cause:** A self-schedule takes both markets as free, so any fuel cost loses. That suits electricity, which the grid
balances, but the suppliers of heat only [repeat their last rows](bug-local-control-repeats-shedding.md).

**Fix:** Heat above the site's repeated row costs slightly more than its own dearest source. A site without a source is
planned as before. Tracking the row was rejected, since that [sheds load](bug-heat-supplier-sheds-locally.md).

**Second fix:** [Ordered penalties](../local-control.md) replaced that surcharge, and ended an exception: before a site's first row, a CHP with `ramp_kw` was left out. When it was included, it ran at 640 kW before the start, so the first
interval imported 1,142 kW instead of 1,672, and the load step of `tests/deployment/test_trial.py` no longer reached the contract.

**Cost of the first fix:** Such a site shed a heat load that is worth less than its own heat, as 13 of 1,200 random sites did.

**Test:** `tests/site/test_local_heat.py`.
