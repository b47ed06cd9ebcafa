# A glitch of the grid's meter stayed billed as the month's peak

**Found by** the meter tester, a model. The fix for [the unpaid peak charge](bug-peak-charge-not-billed.md) had introduced it.

**How it showed.** The register was 32,768 Wh high in three readings around a boundary. The energy was refunded, but the members paid 710.72 for a peak that never occurred.

**Cause.** The month's peak followed the grid's meter alone, and never falls.

**Fix.** An import that exceeds the other meters' sum by more than honest meters' error counts only as that sum (`bound_import_wh`). That also covers a meter that reads high on purpose.

**Cost.** If the other meters read over about 4% low in the peak's interval, the holder is not paid for that part. Nor is it, as before, for a true peak that its own meter misses while it takes a high value back. An estimate has two more columns.

**Second fix.** A meter without readings at the interval's bill counted with its whole connection, so a simultaneous glitch was billed. An import that would raise the peak now waits up to 12 hours for those readings (`peak_imports.py`). Later imports wait behind it, because a declared base follows the earlier peaks.

**Third fix.** A check meter without readings now counts with its sites' meters and their tolerance. Its cost: a theft on that feeder in the peak's interval, or a site's glitch that ends in it, can [refute a true peak](bug-low-meters-refute-true-peak.md).

**What readings cannot decide.** A site that stays silent, has lost the interval's readings, or has [a glitch of its own](bug-glitch-refutes-true-peak.md) counts with its whole connection, unless a check meter has measured it. A jump of the grid's register then has the readings of that site's true peak.

**Closed** by the [utility's invoice](../utility-invoice.md), which replaces such a charge. The [final run](../final-run.md) has also replaced the wait of the second fix.

**Tests.** `tests/market/test_peak_charges.py`: `test_import_that_the_other_meters_refute_is_no_peak` and the three tests after it.
