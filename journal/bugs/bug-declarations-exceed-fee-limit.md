# A bidding key could make its owner pay any number of fees

**Found by** the guards tester, a model.

**How it showed.** 600 bounds that exceeded the connection by 1 W cost 3,862.50, against a documented limit of 19.31.

**Cause.** The limit of three was in the admission of bids, which a declaration never passes.

**Fix.** The limit is where fees are charged, and counts all flags of a site from the start of one solve to that of the next. A declaration beyond it is rejected without a flag.

**Cost.** A new field of the state, which starts empty at the upgrade.

**Test.** `test_bids_and_declarations_share_one_limit_of_fees_per_solve` in `tests/market/test_flag_queue.py`.
