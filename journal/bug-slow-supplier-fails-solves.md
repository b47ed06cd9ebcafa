# A boiler that answers in 3 s failed feasible solves

**Found by:** the solves tester, a model.

**Symptom:** The first solve ended `unconverged` after 47 s, and its retries were falsely `infeasible`.

**Cause:** A paced round lasts at most 2 s, so the boiler answered every second one. Pacing ended at 45 s, before heat
had balanced, and the quick rounds after it held the boiler.

**Fix:** If a large site misses a whole paced round, pacing lasts until 95% of the timeout. The overdue result is then
improved by its repeats.

**Rejected or failed:** With rounds of up to 5 s instead, a site that takes 4.5 s still failed solves. So it did when
only a site that was heard within the grace period got the longer pacing.

**Cost:** Such a solve takes up to 60 s, and leaves 3 s for the other sites to balance. Its prices are inaccurate until
the repeats end. A retry after the pacing deadline still lacks the slow site.

**Test:** `tests/market/test_slow_sites.py`,
`test_supplier_that_is_slower_than_a_paced_round_does_not_fail_a_cold_solve`; its case of the first solve's prices is expected to fail.
