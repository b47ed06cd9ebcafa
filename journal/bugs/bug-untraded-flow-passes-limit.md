# A flow that no row contains passed a limit unreported

**Found by:** the core tester, a model.

**Symptom:** After a site of 400 kW had left and kept drawing, its feeder carried 424 kW under a limit of 200 kW, beside
an idle plant. All 85 corrections of the interval succeeded, and no status had a problem. Losses did the same at a limit
of 0.

**Cause:** Such a flow goes into the correction's margin, which was clipped at the limit. Looking for the same mistake
showed a second cause, at any limit that is out of reach: a retry that only left room for that flow counted as relief.
It was published again and again, 141 times in one interval, so the limit was never given up or reported.

**Fix:** A feeder's margin may exceed its limit, and its range of rows then shifts into the other direction
(`clip_margins`). `relax_correction` counts only the share beyond the untraded flow as relief.

The grid connection's row cannot be reversed: its bounds may forbid an export, and its meter would never show one. So a
contract of 200 kW was at first only reported, at a flow of 431 kW. Now a margin beyond the contract becomes a shift of
the corrected interval. The balancing account buys the flow that it later bills to the departed site, or as losses, and
the grid connection's row is its real import. A later correction returns that shift if the flow has ended.

Random districts showed two errors in the first version. The shift was returned twice if the opposite limit was
threatened, and the shifted rows raised that limit, so an export of 16 kW under a limit of 0 went uncorrected.

A corrections tester, a model, found more. A feeder's second correction returned up to 225 kW of a shift whose flow
went on, since the grid's latest reading straddled the first relief. The price then fell from 0.20 to 0.05. Unless the grid's limit is
threatened, a shift is now returned only after the reading timeout. The checker also accepted a shift of five times the flow, and now bounds it.
Every correction of a feeder with a limit of 0 also failed if the grid took no export, which left 158 kW beside an idle plant. The shift now includes the solve's slack.

**Cost:** A contract of a few kW leaves no guard, so rounding errors can use up its allowance of corrections.
The shift is not capped, but both the grid's meter and the sites' meters must show its flow, [except beside a departed site](bug-departed-site-relief-unpaid.md). The drift account
lists it as repaid and as a negative write-off. Otherwise later plans would have scheduled the same energy as extra draw.

**Test:** `tests/market/test_untraded_flows.py`.
