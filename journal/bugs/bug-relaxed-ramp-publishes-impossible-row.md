# A relaxed ramp gave an engine a row that it could not follow

**Found by:** the solves tester, a model.

**Symptom:** After heat solves had failed, an unrelated engine with `ramp_kw = 50`, at 18 kW, got a binding row of 750
kW.

**Cause:** The fix of bug-ramp-down-blocks-planning.md let every generator pass its ramp by any amount once the schedule
was outdated. The jump cost less than it earned.

**Fix:** Every solve begins with strict ramps. If the schedule is outdated and the first interval is infeasible, a retry
states in `OpenSolve.ramp_excesses_w` the market, the direction and the amount by which ramps may be passed.

**Rejected or failed:** A higher cost of the excess would set a scarcity price. With the retry after containment, a load
beyond the ramp was held, and the boiler never followed it.

**Cost:** One more retry, and a new field in the header. bug-ramps-passed-by-more-than-shortage.md divides the amount
among the generators.

**Test:** `tests/market/test_imposed_limits.py`, `test_failed_solves_do_not_relax_a_ramp_that_did_not_cause_them` and
`test_relaxed_ramp_is_passed_only_by_the_shortage_and_only_in_its_market`.
