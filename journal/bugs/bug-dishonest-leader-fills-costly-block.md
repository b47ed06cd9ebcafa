# A dishonest leader can fill a block with costly entries

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** By the relays' own estimate of their cost, the 1,256 service records that fit a valid block at 4,000 sites take 5 s. The time grows with the square of the sites. Such a block was not executed.

**Cause.** Followers check only the weight of each entry's type. The cost that grows with the sites or depends on the state counts only in an honest relay's window.

**Fix.** In pools and blocks, an entry counts as the bytes that stand for its estimated cost at the district's size, such that a full block takes half of the maximum block age. Voters already enforced that size, and the rule that the pools of `f` relays fit a block still holds, so an honest leader is not taken for a censor.
A block with entries extends the finalized tip, so its leader and its voters have the same number of sites. A join charges the pooled batches again. Service records also [became cheaper](bug-service-records-wait-for-receipts.md).

**A wrong guess.** Such a weight seemed not to fit the smallest quota. With 31 validators the largest charge, a tariff's at 40,000 sites, is a twentieth of it.

**Limits.** A charge is capped at half of a relay's quota, which weakens the bound only beyond about 100 validators. The estimates are of one machine. What depends on the state, a reading's span and [its page](bug-dispersed-readings-slow-block.md), still binds only honest relays.

**Test.** `test_largest_valid_block_of_any_costly_entry_executes_within_half_of_the_block_age` in `tests/validator/test_block_bounds.py`.
