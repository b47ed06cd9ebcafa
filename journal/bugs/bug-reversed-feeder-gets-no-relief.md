# A feeder got less relief if the grid took no exports

**Found by:** the tester of the corrections' fixes, a model.

**Symptom:** A site of 400 kW had left a feeder of 200 kW and kept drawing, and the grid's export limit was 0. The feeder
carried 523 kW where 433 kW was in reach. One interval had 193 corrections, and the only report was of a surplus in the
district.

**Cause:** A regression of [reversing a feeder's rows](bug-untraded-flow-passes-limit.md). Nobody could take the reversed
flow, so the failure was the district's imbalance. `relax_correction` then only halved the share, and a halved share that
gave no further relief was published again and again.

**Fix:** `market/feeder_reversals.py` counts that imbalance as the feeder's excess. The retry corrects the share that is in
reach, and the next failure names the feeder. The same interval now has 5 corrections. Since the
[untraded flow became a shift](bug-reversed-feeder-sets-export-price.md), a grid connection needs to take no export for it.

**Cost:** None.

**Test:** `tests/market/test_untraded_flows.py`, `test_feeder_reverses_as_far_as_an_island_takes_its_supply`.
