# A correction restored a failing plant's range

**Found by:** the credit tester, a model.

**Symptom:** Each roll limited a plant without output to 4 kW. Each correction scheduled it at 400 kW for the whole day again.

**Cause:** A regression of [keeping the ranges in force](bug-correction-drops-range-extension.md). The current interval's older row widened the correction's range, whose rows widened the next one's.

**Fix:** The rows in force do not widen a range whose excess is lost through missed rows. A retry's extension still does.

**Cost:** None known.

**Test:** `tests/market/test_standby_plant.py`, `test_plant_without_output_loses_its_rows_despite_corrections[bidding]`.
