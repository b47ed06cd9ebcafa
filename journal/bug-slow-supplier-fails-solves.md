# A boiler that answers in 3 s failed feasible solves

**Found by:** the solves tester, a model.

**Symptom:** The first solve ended `unconverged` after 47 s, and its retries were falsely `infeasible`.

**Cause:** A paced round lasts at most 2 s, so the boiler answered every second one. Pacing ended at 45 s, before heat
had balanced, and the quick rounds after it held the boiler.

**Fix:** Partial. If a large site's first late bid took over 2 s, pacing lasts until 95% of the timeout. Its overdue
result is then improved by the repeats. A site that takes 4.5 s still fails solves or gets wrong prices, and a retry
after the pacing deadline still lacks the slow site.

**Rejected or failed:** Rounds of up to 5 s, the longer pacing for every slow site, and both together were tried in one
process. Each still failed solves at 4.5 s.

**Cost:** Such a solve takes up to 60 s, and its first prices are inaccurate.

**Test:** `tests/market/test_slow_sites.py`,
`test_supplier_that_is_slower_than_a_paced_round_does_not_fail_a_cold_solve`; its case of 4.5 s is expected to fail.
