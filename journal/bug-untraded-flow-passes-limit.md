# A flow that no row contains passed a limit unreported

**Found by:** the core tester, a model.

**Symptom:** After a site of 400 kW had left and kept drawing, its feeder carried 424 kW under a limit of 200 kW, beside
an idle plant. All 85 corrections of the interval succeeded, and no status had a problem. Losses did the same at a limit
of 0.

**Cause:** Such a flow goes into the correction's margin, which was clipped at the limit. Looking for the same mistake
showed a second cause, at any limit that is out of reach: a retry that only left room for that flow counted as relief.
It was published again and again, 141 times in one interval, so the limit was never given up or reported.

**Fix:** A feeder's margin may exceed its limit, and its range of rows then shifts into the other direction
(`clip_margins`). A correction that would need this of the grid connection fails once the rows import nothing, which
reports the limit. `relax_correction` counts only the share beyond the untraded flow as relief.

**Cost:** None.

**Test:** `tests/market/test_untraded_flows.py`. `test_grid_contract_below_a_departed_site_s_draw_is_kept` is expected
to fail.

**Still open:** A grid contract below the untraded flow is reported, but not kept: 431 kW under a contract of 200 kW. The
other rows would have to sum to an export. A schedule must balance, so the grid connection's row would be that export,
which its signed bounds may forbid and its meter would never show. This was not built.
