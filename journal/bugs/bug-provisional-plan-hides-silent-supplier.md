# A provisional plan hid a silent supplier from the certificate

**Found by:** The tester of slow sites, a model, on real processes.

**Symptom:** One supplier was 1.8 s late, and the agent of a standby plant at 0.30 was down when an engine failed. The repeat of the early plan was certified at the diesel's 0.805, so its trades were final. A correction that took over the open solve's search did the same.

**Cause:** A site without a bid was tested against the search's first prices. In a repeat, and in that correction, those come from an unfinished search. After any provisional plan they are that plan's. Only a site that a proof had named as a denier kept older prices, and an early or overdue plan has no proof.

**Fix:** Every missing site keeps the prices from before the provisional plans or failed solves that lacked it, until a plan is certified. A correction that takes over a search tests against the last plan's prices.

**Cost:** Up to 128 vectors of prices in the state, and such a correction is opened twice.

**Test:** `test_no_provisional_plan_hides_the_price_that_a_silent_supplier_would_change` in `tests/market/test_late_suppliers.py`.
