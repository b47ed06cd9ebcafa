# A lasting glitch opened a case among honest meters

**Found by** the meter tester, a model. Open in part.

**How it showed.** The grid's register was 32,768 Wh high for 39 minutes, and its first true value was a boundary's reading. A `district_gap` case opened among honest meters. Of 300 random runs with one such glitch and up to three outages, 88 opened a case, many of them without any outage.

**Cause.** A glitch makes two opposite gaps. The first was withheld from the checks as energy, which was added back at the next finding. That failed whenever an estimate split or hid either gap, or moved it to the other balance. And the accumulated excess is never negative, so a first gap without a finding was forgotten.

**Fix.** `deferred_gaps.py` no longer moves energy. A gap of about a spike's size raises the alarm's level by that much, until the excess is gone or 7 intervals have passed. What the excess forgets at its lower limit is kept as a credit, which only the opposite gap of a spike can use. The sites behind an estimated check meter can explain a gap of the district. Now 2 of 1,000 runs open a case.

**Second fix.** A low value is believed if the load adds more than its error between two readings, and 19 of 100 such runs opened a case. The spans beside it are spikes, so these now also explain a gap that one interval has made. Now 2 of 150 open one.

**Failed attempts.** With a credit for every interval beyond the bounds, and a whole spike as the allowance, the study found 93% of the thefts beside a suspended meter within two hours, instead of 99%. Taking any gap for a low value lost a small theft in `test_small_site_with_a_varying_load_opens_a_case`. Waiting for the register to fall was not built, since it does not fall if its load adds more between two readings.

**Cost.** Small thefts are found later: within two hours, 82% of those by a site with 5-10% of its feeder instead of 86%, and 97.6% of the false check meters instead of 99.5%. A thief that fakes a spike every 30 minutes delays its case by at most 14 intervals instead of 8, in 60 runs. A single gap with a spike opens no case if it is within the bounds of 8 intervals. A meter's row has six more columns.

**Third fix.** A glitch that begins in its meter's own outage has no spike of its size, and 60 of 120 such runs opened a case. The gap at the end of a check meter's or the grid meter's outage is now deferred as a spike's would be, and 19 open one. Of 40 thefts beside an outage, 2 lasting ones were found one interval later, and 3 of two intervals were found 7 intervals later.

**Still open.** In 13 of those 19 runs a site's meter was low. Deferring its gap too left only 7 cases, but that meter has the readings of a thief that withholds them: `test_theft_behind_late_readings_is_found_when_they_arrive` failed, and a theft of two intervals waited for 7 more in 9 of 20 runs. A low value that begins at a boundary beside a varying load also opens a case. Deferring every gap would cover all, but would delay every theft's case by 7 intervals.

**Tests.** `tests/market/test_high_readings.py`, from `test_high_value_beside_an_estimate_opens_no_case` on. One of its cases is expected to fail.

**How it was closed.** The prompt gap tests postpone one alarm for each sign, and the [final run](../final-run.md) pairs a glitch's two gaps before it tests them. All cases of `test_low_value_that_is_believed_opens_no_case` pass, with no finding in the final run either.
