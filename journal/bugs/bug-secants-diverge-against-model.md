# Prices diverged against the model of a slow site

**Found by** `benchmarks.slow_sites --site-faults slow-supplier --sites 400`, with seed 21. Repeats of 41 s stayed provisional, and the imbalance of the modelled rounds grew from 0.1 to 9 MW in six rounds.

**Cause.** From 200 sites on, the [secants](../secants.md) of a site's signed bids lengthen the price steps that it ignores. Its [model](../slow-supplier.md) has independent slopes and does respond to them, so each round overshot further. The two changes had been measured apart.

**Fix.** The requests that follow a modelled site's answers use none of its secants. That seed's first repeat is now certified after 15 s.

**Test.** `test_price_steps_do_not_rely_on_the_secants_of_a_modelled_site` in `tests/market/test_slow_exchange.py`.
