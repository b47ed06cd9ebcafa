# A dishonest leader can fill a block with costly entries

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** By the relays' own estimate of their cost, the 1,256 service records that fit a valid block at 4,000 sites take 5 s. The time grows with the square of the sites. Such a block was not executed.

**Cause.** Followers check only the weight of each entry's type. The cost that grows with the sites or depends on the state counts only in an honest relay's window.

**Still open.** All pools must agree on a weight, and it must fit the smallest quota; see [the two weights](../block-work.md#two-weights).

**Test.** `test_largest_valid_block_of_service_records_executes_within_the_block_age` in `tests/validator/test_block_bounds.py`, an expected failure.
