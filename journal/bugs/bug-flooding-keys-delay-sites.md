# Flooding keys delayed honest sites, and filled blocks with rejected bids

**Found by** the project's own records.

**How it showed.** All keys beyond their allowance paid off one debt in turn, so an honest site that passed its allowance once waited for every hostile key. And 40 flooding keys got 2,500 rejected bids into each block.

**Cause.** A pause lasted until the shared budget had repaid all earlier debts. A relay took 3 bids per key and tick after a burst of 64, although a site signs one per round.

**Fix.** The shared budget is now a fair queue, reads have a queue of their own, and a bidding key's waiting frame is served as soon as the next block renews its allowance. A relay takes 1.5 bids per round from a site's bidding key, after a burst of 8. Any other key gets that many per minute.

**Cost.** A relay that is more than five rounds behind refuses bids, which it could not have delivered in time.

**Tests.** `test_site_beyond_its_allowance_waits_for_no_other_keys_backlog` in `tests/validator/test_client_links.py`, and `test_flooding_keys_get_few_bids_into_a_block_and_an_honest_site_all` in `tests/validator/test_relay_quotas.py`.
