# Brief load steps counted as missed rows

**Found by** the core tester, a model.

**Symptom.** A machine ran for 18 s in each of three intervals, and each start caused a correction. The site drew
all that it had planned, but lost its excess. Its later fixed load of 800 kW was planned at 275 kW all day.

**Cause.** A correction trades a step as if it lasted for the rest of the interval. `record_deliveries` tested the
meter against that row, which was the ledger's projection and not the site's bid.

**Fix.** A corrected row is missed only if the meter also misses it without the traded deviations. The test of the
row before the corrections is unchanged, and power that a site sells in a correction must still be delivered.

**Cost.** None known. The site still pays for its deviation from the corrected row.

**Test.** `test_brief_step_that_a_correction_has_traded_is_no_missed_row` in `tests/market/test_corrections.py`.
