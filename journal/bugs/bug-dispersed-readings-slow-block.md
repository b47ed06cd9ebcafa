# Readings of many different intervals make a slow block

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** A block with a reading in each open interval misses [the aim](../../docs/performance.md#the-slowest-blocks) from 4,000 sites on. It delays a solve, but halts nothing.

**Cause.** A block repacks one page for each interval that its readings touch, and no weight counts that.

**Still open.** A weight per page would keep a backlog from draining. [The remedy](../block-work.md#what-is-not-bounded-well) is a buffer of unmerged readings, which was not built.

**Test.** `test_block_repacks_a_bounded_number_of_pages` in `tests/validator/test_block_bounds.py`, an expected failure.
