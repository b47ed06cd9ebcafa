# A relay dropped the bid of a late site that a round awaited

**Found by:** The tester of slow sites, a model, on real processes. The simulated-time benchmarks have no relay, and did not show it.

**Symptom:** Beside a battery that was 1.5 s late, every roll was provisional, with the battery as its denier. A feeder that needed a standby plant which was 3 s late got no plan at all.

**Cause:** A bidding key has a burst of 8 bids, which each closed round refills. A late site has a bid under way for each quick round, so 15 to 50. Once the rounds waited for it, none closed: its old bids used up the burst, and the relay refused the awaited one.

**Fix:** Beyond its quota, a site's bid passes if the market still accepts it and its round is later than that of the last such bid. A burst of 256 also ended the symptom, but would let every flooding key put that many into one block.

**Cost:** A flooding site can add 2.5 bids per round instead of 1.5, of which one must be a bid that the solve has asked for.

**Test:** `test_late_site_gets_one_bid_of_each_open_round_through_while_no_round_closes` in `tests/validator/test_relay_quotas.py`.
