# A site that curtails to 0 pays `unmetered`

**Found by:** the money tester, a model, on four validators.

**Symptom:** A depot whose register updates every 10 s kept its row of 0, sent every reading, and paid 65.00.

**Cause:** The last of several equal readings was dropped as a repeat of a slow register, so both intervals beside it were interpolated.

**Fix:** A value is no repeat if the kept reading before it is a sample age older. The register has updated between them, so that value is as current as a changed one.

**Test:** `tests/final_run/test_unconfirmed_energy.py`.

**Cost:** None measured. A register that updates less often than each interval is still interpolated, and pays `unmetered`, since it does not show when the energy flowed.

**Reverted attempt:** An interval was excused if the valid readings around it were at most one sample age and two intervals apart. The money tester's depot, with a card of 3,600 s, then drew 200 kW beyond its row in three priced intervals, withheld five readings, and gained 119.90 from its neighbour.
The open bug overcharges the site that chose the card, and the attempt charged the others. Charging only the energy beyond the rows' sum would excuse that depot too, since it idled afterwards.

**Why no rule separates them.** A site that keeps a row of 0 in a priced interval, and one that draws in it and idles later in the same hour, sign the same readings, and no other meter shows their energy. `test_hourly_register_has_the_same_readings_if_its_site_moves_its_draw_into_a_priced_interval` has both. Only a faster register or a check meter does.

**Expected failure.** `test_site_that_sends_every_reading_is_not_unmetered` in `tests/final_run/test_unconfirmed_energy.py`.
