# Readings of many different intervals make a slow block

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** A block with a reading in each open interval misses [the aim](../../docs/performance.md#the-slowest-blocks) from 4,000 sites on. It delays a solve, but halts nothing.

**Cause.** A block repacks one page for each interval that its readings touch, and no weight counts that.

**Still open.** A weight per page would keep a backlog from draining. [The remedy](../block-work.md#what-is-not-bounded-well) is a buffer of unmerged readings, which was not built.

**Tried.** Repacking only the columns that change took a page with one new reading from 0.75 to 0.66 ms at 4,000 sites, and from 4.7 to 4.0 ms at 40,000. The rest is the changed columns, whose encoding depends on all of their values. It was dropped.

**Test.** `test_block_repacks_a_bounded_number_of_pages` in `tests/validator/test_block_bounds.py`, an expected failure.
