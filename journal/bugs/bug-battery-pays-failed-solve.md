# A working battery paid for a shortage that it had not caused

**Found by:** the core tester, a model.

**Symptom:** It paid 1,007 of `failed_solve` when another site's generator failed, and 12 in a shortage by real demand.
It had offered all of its energy.

**Cause:** A claim covered only the solve's worst interval. Energy that the prices or corrections had moved to other
scarce intervals counted as withdrawn, and as contradicted by the meter.

**Fix:** A bid's rise is reduced by the share that the site offsets in intervals with at least half that price, or has
given to corrections since the last plan. Without the corrections, the battery still paid 783.
Supply that a correction buys does not contradict an earlier bid.

**Test:** `tests/market/test_honest_members.py`,
`test_store_that_moves_its_supply_to_other_scarce_intervals_pays_for_no_failed_solve`.

**Cost:** If several intervals are scarce, a liar can offset a withdrawal from one by a false offer in another, with 3%
to spare. A plant whose outage no longer covers the whole imbalance pays nothing.
