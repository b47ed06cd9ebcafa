# The model of slow sites kept a feasible district from planning

**Found by** the reviewing tester, a model, with the differential and delays in simulated time. With 8 of 22 honest sites 0.5 to 3.2 s late, five of five solves timed out. Without the [model](../slow-supplier.md), all were published.

**Cause.** The model was measured beside one large slow site, but applied to any number, and nothing checked its effect.

- With several, the duality gap stalled at about 70 times what the plain search reached, and the imbalance alternated between 1.1 and 1.4 MW. The quick modelled rounds also made the slowest sites LAGGING and pacing, so an answer took 2.7 s instead of 1.1 s.
- With one, wrong predictions could undo each answer. In a random mix of faults with a plant outage, the gap grew from answer to answer, and a solve failed that the plain search published.

**Fix.** There is no model if the pacing sites other than the largest are large together. An answer whose gap is over 1.5 times the least so far, and over 2% of the traded value, is followed by an asked round. Both districts now publish every solve. Leaving the model out of corrections did not help the second.

**Tests.** `test_several_large_slow_sites_are_not_modelled` and `test_search_converges_beside_a_wrong_model` in `tests/market/test_slow_exchange.py`.

**Cost.** Several large slow sites get neither modelled rounds nor an early plan. `benchmarks.slow_sites --site-faults slow-supplier --sites 100 --seeds 4` is unchanged: a schedule after 5.3 s and a certified one after 16.0 s, in the median.

**What remains.** This is no proof that the model never costs a plan: one wrong prediction can still set a search back by ten answers. And with many slow sites, the plain search itself [can time out](bug-slow-sites-time-out-every-solve.md).
