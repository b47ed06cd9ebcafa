# A tiny site's noise let a bid range set the price

**Found by:** the tester of [the check of each site's marginal costs](bug-residual-hides-moving-site.md), a model, with real agents in one process.

**Symptom:** A site of 100 W added 14 to 20 W of noise to its bids, which passed the convexity check. Each solve then took 15 s, instead of about 1 s or less. Where a boiler was at its bid range, a plan was published
that shed load, with a heat price of 3.00 instead of 0.07. It was in force for the 15 s of its repeat.

**Cause:** That check let any site keep the search open until the strict deadline. A solve is [retried with wider ranges](bug-range-sets-scarcity-price.md) only before the same deadline.

**Fix:** The check ends after half of the strict time (`Task.confirmation_deadline_ms`), which leaves the other half for retries.

**Cost:** Such a site can still make each solve last 7.5 s. A search of over 7.5 s lacks the check. In 208 honest solves that changed no round count, but slower rounds [can give wrong prices](bug-long-search-misses-bounds.md).

**Left open at first:** Retries have half of their time beside such a site. With rounds of 300 ms, a solve that needed three published 827 of 950 kW of heat at 3.00, until its repeat 7.5 s later.
With rounds of 200 ms, or without the noise, it was right. An earlier end of the check would give more honest searches a wrong price.

**Test:** `tests/market/test_noisy_sites.py`.

**Closed:** The [certificate](../certificate.md) weighs a site by its room, so this one no longer prolongs a search, and no check expires.
