# A silent site outside a feeder kept a liar's overload from being contained

**Found by** `benchmarks.slow_sites --sites 400 --congested --seeds 1`.

**Symptom.** A factory bid its whole range behind a feeder of 3.6 MW. A retry cut it to its metered range of 2.64 MW, which still overloaded the feeder by 0.58 MW, and the roll failed. The failure named two small attackers first.

**Cause.** The next retry would have removed the 25% around its history. That retry is left out while a silent site could end the shortage, and this counted all silent sites, on any feeder and in either market.
With 3% of the sites silent, it never ran. The [first guess](../rough-sites.md#a-liar-that-no-retry-can-contain), that no retry may refuse such a bid, was wrong.

**Fix.** Only a silent site in a failing zone and market counts (`solve/containment.py`). The factory is cut to its history of 2.08 MW, and the roll is published; that run had the silent sites and three attackers, but no slow sites.
A failure also ranks a site first that had bid beyond its metered range in an earlier attempt.

**What remains.** A bid within the meter's history can still overload a feeder, at the time of its neighbours' peak. An honest factory that moves its shift signs the same entries until that interval is metered,
so this is [a false need](../../docs/limits.md#a-false-need).

**Test.** `test_silent_site_outside_a_feeder_does_not_keep_a_liars_margin` in `tests/market/test_containment.py`.
