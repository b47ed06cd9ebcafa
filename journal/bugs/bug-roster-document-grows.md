# Each change publishes the whole roster again

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** With all 42,000 meters exchanged, each further block with a change takes about a second.

**Cause.** The roster document has every change since the founding.

**Still open.** No fix was tried. Readers would have to follow a chain of documents.

**Test.** `test_block_with_one_change_publishes_a_bounded_number_of_roster_leaves` in `tests/validator/test_block_bounds.py`, an expected failure.
