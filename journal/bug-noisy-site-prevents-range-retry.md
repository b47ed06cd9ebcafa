# A tiny site's noise let a bid range set the price

**Found by:** the tester of [the check of each site's marginal costs](bug-residual-hides-moving-site.md), a model, with real agents in one process.

**Symptom:** A site of 100 W added 14 to 20 W of noise to its bids, which passed the convexity check. Each solve then took 15 s, instead of about 1 s or less. Where a boiler was at its bid range, a plan was published
that shed load, with a heat price of 3.00 instead of 0.07. It was in force for the 15 s of its repeat.

**Cause:** That check let any site keep the search open until the strict deadline. A solve is [retried with wider ranges](bug-range-sets-scarcity-price.md) only before the same deadline.

**Fix:** The check ends after half of the strict time (`Task.confirmation_deadline_ms`), which leaves the other half for retries.

**Cost:** Such a site can still make each solve last 7.5 s. If a retry is itself retried, it has less time than without that site. A search of over 7.5 s lacks the check; in 208 honest solves, that changed no round count.

**Test:** `tests/market/test_noisy_sites.py`.
