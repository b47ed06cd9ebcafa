# A price overshot where every site was at a bound

**Found by:** the solves tester, a model.

**Symptom:** When the only heat load was out, its day was sold back at -2.27 per kWh, against a boiler's cost of 0.07. A
boiler at exactly full load gave 1.88.

**Cause:** A warm solve's small steps move the price far. Once every site is at a bound, the residual is 0 at any
further price, so the search ends there.

**Fix:** Before the search ends, `price_reset.py` returns such a price to its first value, once per solve. If a cost
supports the other price, the search finds it again.

**Rejected or failed:** Applying it to every price that a cold solve moves far prolonged ordinary first solves, so those
reset only a market without trade.

**Cost:** More rounds when a price really jumps and every site has settled exactly.

**Test:** `tests/market/test_imposed_limits.py`, `test_price_does_not_overshoot_where_every_site_is_at_a_bound`.
