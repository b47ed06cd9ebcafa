# A burst of service records waits over 60 s for its receipts

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** At 4,000 sites the windows of 31 relays hold 93 service records, so idle blocks take 2,790 in a minute. A round holds far fewer, and a burst of 1,600 outlasted a solve.

**Cause.** A record's cost grows with the sites, and its weight in a relay's window follows that cost.

**Still open.** A lower weight would [make the blocks slow](../block-work.md#two-weights) again, so the execution must become cheaper.

**Test.** `test_idle_blocks_hold_a_service_record_of_every_site_within_60_s` in `tests/validator/test_block_bounds.py`, an expected failure.
