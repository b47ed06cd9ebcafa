# A site that stops after a baseline's correction is paid

**Found by:** the tester of the fix for [an interval without a schedule](bug-step-in-unplanned-interval.md), a model, on real processes. No release had this bug.

**Symptom:** A plant caused a correction at 0.80 in such an interval, and then stopped. It gained 115, and the grid connection's holder lost 123.

**Cause:** It had bought its baseline at 0.15, and sold the unused part at the correction's price. The baseline waived the interval's fees, and with them `missed_row`, which takes that premium back.

**Fix:** A baseline binds like any other row.

**Test:** `test_unused_baseline_is_not_refunded_at_the_correction_s_price` in `tests/market/test_unplanned_intervals.py`.

**Cost:** Deviations in such an interval pay the adder, also if its correction fails. If the usual price is below the tariff, the holder bears that difference on the whole baseline, not only on what was drawn: 12.86 in that case, against 3.96 without a correction.
