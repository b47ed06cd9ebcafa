# A dismissed gap was shared by one later interval's energy

**Found by** the tester of the market's leads, a model.

**How it showed.** A kiosk with 3% of the energy paid 49.99 of 50.

**Cause.** The release used the weights of the interval that released it.

**Fix.** Each site's energy is summed while the gap is in doubt, for a feeder and for the district. A bill states the feeder's weight.

**Cost.** Bills gain a field. A statement does not recompute the share of the district's dismissed gap.

**Test.** `tests/market/test_returned_money.py`: `test_dismissed_gap_is_shared_by_the_energy_of_its_time`.
