# A retry cut the buyer of a held liar's supply

**Found by** the attack study.

**How it showed.** `adaptive` by 10 of 100 sites failed a solve that was feasible within their metered ranges.

**Cause.** A retry for a shortage held three liars at their rows. It also cut an honest site, whose bid had followed the false prices, from 2,325 kW of bought heat to its metered 859 kW. The held rows still supplied that heat, so every further retry had a surplus.

**Fix.** If a retry has nothing else to refuse, a range whose cut adds to the imbalance gets its last row back (`containment.py`).

**Dropped.** Cutting nobody in a retry that holds a site: liars could take turns until the retries are used up.

**Cost.** A solve that fails anyway may use more of its six retries.

**Test.** `tests/market/test_containment.py`, `test_retry_restores_a_cut_row_that_balances_a_held_sites_row`.
