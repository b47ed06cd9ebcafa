# After a halt, a schedule binds an interval in which no agent followed it

**Found by** the core tester, a model.

**How it showed.** Two of four validators were paused 75 ms after a solve had published, and resumed after the quarter-hour. A hospital followed its old row of 500 kW for 14 minutes, and the ledger bound that interval to the new row of 120 kW.

**Cause.** The block after the publishing one fixes the binding interval by its own time. It was notarized before the halt and finalized after it, and an agent follows a row only once that block is final.

**Options.** These were reasoned through, and none was built.

| Option | Why it fails |
| --- | --- |
| Wait for one more block | The halt can come before the finality of whichever block decides. |
| Let agents follow a published row before it is confirmed | If the halt comes before the next block is notarized, the old row binds, and they follow the wrong one. |
| Undo the binding if the next block's time is past the boundary | The same blocks result if the halt begins just after the confirming block is final, when agents do follow the new row. |
| Let each site sign which schedule it has followed | It needs a new entry, and a site could choose the cheaper row afterwards. |

**No rule can bind the followed row.** The test runs the halt twice, with and without the sites seeing the confirming block. The ledger's state is the same, and the
sites follow different rows. The block's finality may also reach only some relays.

**Fix.** The money is made right for both. If no block follows from 10 s after a confirmation until a minute into an interval, that interval has no deviation fee, and
its bills say so. The new trade and the deviation back to the old row have the same price, so a site that follows the old row pays as if it still bound.

**Cost.** In such an interval every deviation is free, not only that between the two rows. The minute keeps faulty leaders from causing it, so a shorter
halt still costs its fee. A bill's `scheduled_w` can be a row that its site has not seen, and drift is counted against that row.

**Test.** `tests/market/test_unfollowed_schedules.py`, `test_halt_after_a_confirmation_costs_no_fee_whichever_row_the_sites_follow`. The rest is a [limit of the design](../../docs/limits.md#a-halt-just-after-a-publication).
