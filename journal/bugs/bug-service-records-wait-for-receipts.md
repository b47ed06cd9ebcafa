# A burst of service records waits over 60 s for its receipts

**Found by** a model that listed what bounds each stage of a block.

**How it shows.** At 4,000 sites the windows of 31 relays hold 93 service records, so idle blocks take 2,790 in a minute. A round holds far fewer, and a burst of 1,600 outlasted a solve.

**Cause.** A record's cost grows with the sites, and its weight in a relay's window follows that cost.

**Fix.** Each record copied the meters' table of 2 kB per site, rebuilt the map of keys and scanned all serials. A block now copies the table and indexes the serials once.

| CPU time in ms, mean of 100 | 4,000 sites, before | After | 40,000 sites, before | After |
| --- | --- | --- | --- | --- |
| An owner's first record | 1.2 | 0.12 | 9.2 | 0.8 |
| The validator owner's record that completes an exchange | 2.0, with the map already copied instead of rebuilt | 0.45 | 17.4 | 7.1 |

The estimate fell from 4.1 to 1.0 ms at 4,000 sites, so idle blocks take 8,370 records in a minute.

**Still open.** At 40,000 sites they take 3,720, up from 930. An exchange still appends to every column of the installations. A burst of one record per site would need all of a block's records applied in bulk.

**Tests.** `test_idle_blocks_hold_a_service_record_of_every_site_within_60_s` in `tests/validator/test_block_bounds.py`, an expected failure at 40,000 sites; `tests/membership/test_service_blocks.py`.
