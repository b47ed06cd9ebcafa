# Successive corrections widened a range by supply that no meter had shown

**Found by:** the tester of the solves' fixes, a model, on real processes.

**Symptom:** A plant bid 700 kW, delivered 150 kW, and had missed its rows. Five corrections within 4 s raised its row from 195 to 649 kW, and gave that power to a load. The grid then carried about three times its limit of 200 kW
until the plant's next reading, a minute later. The plant paid for its deviation.

**Cause:** A failing range [widens to the part of the row that the meter projects](bug-repaired-plant-resold.md), plus a quarter. The projection assumes that a site follows a correction, and a meter that sees no change sends no early reading.
So each correction's row counted as delivered in the next, which the missing supply caused.

**Fix:** That projection omits the changes that the site's latest reading is too old to show (`sum_unmetered_changes_w`). The row then stayed below 270 kW in one process.

**Cost:** A repaired plant regains a quarter of its range per reading, instead of per correction. Only the last four corrections are remembered, so a longer series without a reading could still widen a range slowly.

**Test:** `tests/market/test_standby_plant.py`, `test_corrections_do_not_widen_a_range_by_supply_that_no_reading_has_shown`.
