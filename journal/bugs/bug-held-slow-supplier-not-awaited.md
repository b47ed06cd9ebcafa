# A slow supplier that was held was not awaited by a solve that needs it

**Found by** the tester of the solves' fixes, a model, with real agents in one process. Two runs on real processes with a delayed link did not show it.

**How it showed.** The only boiler answered in 2.5 s. A drift solve and the three solves that the boiler then requested all ended before its first bid. When a CHP failed, that solve was infeasible,
and the CHP stayed scheduled for 800 s, until the next roll. With 1.9 s, the outage was planned in 19 s.

**Cause.** `list_lost_suppliers` awaits a large supplier only if it is expected, and its market's prices change. The boiler's agent had spent its requests of the interval on solves that changed no price of heat,
so it was no longer expected.

**Fix.** An infeasible solve also awaits a large supplier that is not expected, if it has a recent request for a solve: one that its allowance has not yet restored.

**Failed attempt.** At first it awaited every large supplier. Beside one that was down, a tester of the fix, a model, saw each infeasible solve in one process take 12 to 18 s longer, and up to 48 s longer beside a slow site.
The correction for the shortage waited as long.

**Cost.** That delay remains for a supplier that goes down after a request, for two hours per request. A silent liar can cause it too.

**Test.** `tests/market/test_slow_sites.py`, `test_outage_is_planned_although_a_slow_supplier_was_held_before` and `test_infeasible_solve_does_not_await_a_supplier_that_is_down`.
