# A correction cut a repaired plant that delivered its row

**Found by:** the tester of the bid ranges, a model.

**Symptom:** After an outage of three intervals, a plant delivered its 400 kW. A load step of 60 kW caused a correction that booked it at 39 kW and shed 410 kW at 20 per kWh, with the grid at 638 of 1,000 kW.

**Cause:** A regression of [restoring no failing range](bug-correction-restores-failing-range.md). The plant's expected mean was clipped to a range that lacked the current interval's output.

**Fix:** In a correction, a failing range covers the part of the current row that the site's own meter projects, with a metered range's margin.

**Cost:** A plant that delivers only until the correction has that range in the correction's whole plan. A plant whose meter is offline is still cut.

**Test:** `tests/market/test_standby_plant.py`, `test_correction_keeps_the_row_that_a_repaired_plant_delivers`.
