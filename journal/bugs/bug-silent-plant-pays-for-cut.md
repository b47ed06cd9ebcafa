# A silent standby plant paid for an imposed cut

**Found by:** the credit tester, a model.

**Symptom:** A buyer cancelled a peak ten hours ahead while the plant's agent was offline. The plant's next row fell from 450 to 10 kW, and load was shed. The plant was not marked as cut, and paid 1,722 of `withdrawn_supply` and 522 for trades.

**Cause:** The retry narrowed its range for the whole plan. Only a site that had bid was marked, and only a marked site was exempt.

**Fix:** The first two retries cut a silent site only in the failing intervals, once, and leave its range. A silent site's cut is marked, and so is no withdrawal.

**Cost:** A solve may need one more of its six retries. A second or later cut still applies to the whole plan, and is traded at the new prices.

**Test:** `tests/market/test_standby_plant.py`, `test_silent_plant_is_cut_only_in_the_failing_interval`.
