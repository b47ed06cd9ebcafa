# A boiler that answers in 3 s failed feasible solves

**Found by:** the solves tester, a model.

**Symptom:** The first solve ended `unconverged` after 47 s, and its retries were falsely `infeasible`.

**Cause:** A paced round lasts at most 2 s, so the boiler answered every second one. Pacing ended at 45 s, before heat
had balanced, and the quick rounds after it held the boiler.

**Fix:** If a large site misses a whole paced round, pacing lasts until 95% of the timeout. The overdue result is then
improved by its repeats.

**Rejected or failed:** With rounds of up to 5 s instead, a site that takes 4.5 s still failed solves. So it did when
only a site that was heard within the grace period got the longer pacing.

**What remained:** The first solve's lowest heat price is 0.020 instead of -0.042; the repeats correct it within four minutes. That cold solve needs 65 rounds with a punctual boiler, and this one can answer
19 in a timeout. Searching until 46 s instead of 30 s left too little time to balance, and the solve failed. With rounds of 5 s as well, it published a price of 256.

**Cost:** Such a solve takes up to 60 s, and leaves 3 s for the other sites to balance. Its prices are inaccurate until
the repeats end. A retry after the pacing deadline still lacks the slow site.

**Test:** `tests/market/test_slow_sites.py`,
`test_supplier_that_is_slower_than_a_paced_round_does_not_fail_a_cold_solve`; its case of the first solve's prices was expected to fail.

**Closed** by [provisional trades](../provisional-trades.md). The delay remains, but the overdue plans move no money. `test_cold_solve_beside_a_slow_site_certifies_no_wrong_plan_and_trades_at_no_wrong_price` compares every site's trades with those of a punctual run.
