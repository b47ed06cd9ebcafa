# A repaired plant paid for the same cut after every correction

**Found by:** the core tester, a model.

**Symptom:** After three missed rows, a plant delivered 400 kW again. Each correction sold that for the later intervals, and each drift solve made the plant buy 93 kW back at the price cap. It paid 3,020 in an hour.

**Cause:** Only a correction widened a range to the part of the current row that the site's meter shows.

**Fix:** Every later solve in a corrected interval does too, so both kinds have the same range.

**Failed attempt:** Widening it in every solve ended the cap after missed rows at once (`test_honest_site_that_misses_promises_obeys_its_cap`). Other solves now [need a reading of the interval](bug-range-sets-scarcity-price.md) for that.

**Cost:** After missed rows and a correction, a range returns up to one interval before the meter's history confirms it.

**Test:** `tests/market/test_standby_plant.py`, `test_repaired_plant_buys_back_no_row_that_a_correction_has_sold`.
