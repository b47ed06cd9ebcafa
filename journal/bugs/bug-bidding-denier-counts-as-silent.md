# A denier that kept bidding counted as silent for two hours

**Found by** `benchmarks.attacks`: ten sites that bid only during closing gained 631, instead of losing 194.

**Cause.** They are held, so the price of heat rises from 0.058 to 0.097, and they sell their fallbacks at it. As deniers they pay that gain back. But a site denies only until it has been silent for two hours,
and that time ran from its first silence, although these sites had bid again after 105 minutes. The next plan was then certified at their price.

**Fix.** The two hours begin again with each solve in which the site is heard (`solve/deniers.py`). The ten then lose 196, and the worst other site loses 3 instead of 110.

**What remains.** The same ten sites gain 632 by being silent for all 150 minutes. Forty attackers still gain 790 in that way: without them no solve needs a closing, so they never bid.
Such a silence is a faked derating, which the meters cannot tell from a real one, and they could bid those rows instead.

**Cost.** A site that bids once every two hours keeps the plans provisional. One that answered the first round of each solve could do so before.

**Test.** `test_denier_that_bids_again_has_not_been_silent_for_two_hours` in `tests/market/test_repeats.py`.
