# After a halt, a schedule binds an interval in which no agent followed it

**Found by** the core tester, a model. **The bug is open.**

**How it showed.** Two of four validators were paused 75 ms after a solve had published, and resumed after the quarter-hour. A hospital followed its old row of 500 kW for 14 minutes, and the ledger bound that interval to the new row of 120 kW.

**Cause.** The block after the publishing one fixes the binding interval by its own time. It was notarized before the halt and finalized after it, and an agent follows a row only once that block is final.

**Options.** These were reasoned through, and none was built.

| Option | Why it fails |
| --- | --- |
| Wait for one more block | The halt can come before the finality of whichever block decides. |
| Let agents follow a published row before it is confirmed | If the halt comes before the next block is notarized, the old row binds, and they follow the wrong one. |
| Undo the binding if the next block's time is past the boundary | The same blocks result if the halt begins just after the confirming block is final, when agents do follow the new row. |
| Let each site sign which schedule it has followed | It needs a new entry, and a site could choose the cheaper row afterwards. |

**Test.** `test_halt_before_the_confirming_block_is_final_binds_the_row_that_sites_follow` is expected to fail.
