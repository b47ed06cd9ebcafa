# A slow supplier that was held is not awaited by a solve that needs it

**Found by** the tester of the solves' fixes, a model, with real agents in one process. Two runs on real processes with a delayed link did not show it.

**How it showed.** The only boiler answered in 2.5 s. A drift solve and the three solves that the boiler then requested all ended before its first bid. When a CHP failed, that solve was infeasible,
and the CHP stayed scheduled for 800 s, until the next roll. With 1.9 s, the outage was planned in 19 s.

**Cause.** `list_lost_suppliers` awaits a large supplier only if it is expected, and its market's prices change. The boiler's agent had spent its requests of the interval on solves that changed no price of heat,
so it was no longer expected.

**Attempt.** Awaiting an unexpected large supplier as well, if the solve is infeasible, passed the test below and the other tests of slow and silent sites. Each infeasible solve beside a supplier that is really down would then
take 10 s more. It is not applied, since the other market tests and the live tests were not run with it.

**Test.** `tests/market/test_slow_sites.py`, `test_outage_is_planned_although_a_slow_supplier_was_held_before[2500]`, is expected to fail.
