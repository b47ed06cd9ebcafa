# A raised price limit kept every plan with a tolerated shortage provisional

**Found by** the second solves tester, a model. A ramp had [raised the price limit](bug-high-price-taken-for-infeasibility.md), and heat was short by 4 kW in one interval. Its price was 102.40 instead of 25.60, and 20 of 20 plans were provisional, also after the ramp's limit had ended.

**Cause.** One limit holds for all zones and markets, and a tolerated shortage takes its price to any limit. The next search started from that price, and so had the raised limit again.

**Fix.** In a market with a price at the raised limit, the prices beyond a quarter of it are divided by 64 before publication. The next search starts from those, so only a price that a cost explains keeps the limit raised.

**Rejected, by reasoning only.** A limit for each zone and market would change the exchange's kernels, and a ramp and a shortage can share a zone.

**Cost.** While a ramp keeps the limit raised, the shortage's price climbs to it again in each solve. If dividing would reverse a feeder's premium, the prices stay, and the plan is provisional as before.

**Test.** `test_tolerated_shortage_is_certified_at_the_ordinary_limit` in `tests/market/test_price_limits.py`.
