# One tight feeder removed every margin, and a margin shed load

**Found by** the reader of the project's history and the solves tester, both models.

**How it showed.** While one feeder could not keep its margin, all others were planned to their full limits. A usual error of 60 kW made a site
shed load worth 3 per kWh, which set the price, although its flow and its losses fitted the limit.

**Cause.** The retry of an infeasible solve had one switch for all margins. Nothing checked what a feasible margin cost.

**Fix.** The first retry removes only the margins of the overloaded feeders, or else those that bind, and a second one all. A solve that reaches a margin at a
scarce price is retried with only the losses and the shift as that limit's margin. Corrections keep the cuts of the plan in force.

**Rejected.** Removing the whole margin in scarcity. The losses are certain, so a correction would shed the same load in every interval.

**Cost.** One more retry where no margin is the cause. In a real shortage at a limit, each solve is repeated once, and the limit relies on corrections.

**Test.** `tests/market/test_missed_limits.py`, `test_tight_feeder_keeps_the_margin_of_another` and `test_margin_for_errors_sheds_no_load_at_a_scarcity_price`.
