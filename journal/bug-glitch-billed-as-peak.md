# A glitch of the grid's meter stayed billed as the month's peak

**Found by** the meter tester, a model. The fix for [the unpaid peak charge](bug-peak-charge-not-billed.md) had introduced it.

**How it showed.** The register was 32,768 Wh high in three readings around a boundary. The energy was refunded, but the members paid 710.72 for a peak that never occurred.

**Cause.** The month's peak followed the grid's meter alone, and never falls.

**Fix.** An import that exceeds the other meters' sum by more than honest meters' error counts only as that sum (`bound_import_wh`). That also covers a meter that reads high on purpose.

**Cost.** If the other meters read over about 4% low in the peak's interval, the holder is not paid for that part. Nor is it, as before, for a true peak that its own meter misses while it takes a high value back. An estimate has two more columns.

**Still open.** A meter without readings at the interval's bill, or [with a glitch of its own](bug-glitch-refutes-true-peak.md), counts with its whole connection, so that it refutes no true peak. A simultaneous glitch within that allowance is billed. Waiting for its readings would let one dead meter withhold the holder's charge.

**Tests.** `tests/market/test_peak_charges.py`: `test_import_that_the_other_meters_refute_is_no_peak` and the two tests after it, of which the first is expected to fail.
