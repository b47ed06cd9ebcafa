# A correction that lacked a few kW published a price of 256

**Found by** seeded districts with corrections, first with widened ranges.

**Symptom.** A process could shed 390 kW at 0.60. Steps of 400 to 408 kW were traded at 256, and steps of 396 or 412 kW at about 0.60.

**Cause.** A shortage within the balance tolerance counted as balanced, after it had raised the price to its maximum. Only a larger one led to a retry with the share in reach.

**Fix.** Such a correction fails and is retried like any other. The retry allows for the time that the attempt has taken.

**Failed attempt.** A fixed reserve of 1/192 was too small for that time, so three retries ended at 256 again.

**Cost.** One or two more attempts, during which about 3 kW more enter the interval's mean.

**Without a retry.** In the interval's last 8 s, or if the shortage was at a limit that is given up, any relief was still published at the maximum price.
A step of 1,200 kW, 14 s before the end, cost its site 39 instead of 16. Failing such a correction gives up its relief (1,008.7 instead of 1,005.8 kW).
The earlier rounds show a lower price for the same relief. So a correction records the marginal cost at which each site first signed its value, and a price beyond the scarcity price
returns to the highest of them (`solve/relief_prices.py`). A site can only raise that limit. It includes one step of the search: 30 late steps gave up to 0.82 for a cost of 0.60.

**Tests.** `tests/market/test_correction_grid_limit.py`: `test_correction_that_lacks_less_than_the_tolerance_publishes_no_scarcity_price` and `test_short_correction_*`.
