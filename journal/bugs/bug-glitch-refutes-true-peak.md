# A member's glitch refuted a true peak

**Found by** the bills tester, a model. The fix for [false peaks](bug-glitch-billed-as-peak.md) had introduced it.

**How it showed.** An office's register was 32,768 Wh high in three readings around the start of the peak's interval. The holder received 689.28 of 2,000.

**Cause.** The interval's energy included the reversal of the previous interval's high value, so the members seemed to have drawn less than the import.

**Fix.** A meter whose latest glitch began in the previous interval or later counts with its whole connection, as one without readings does (`bound_import_wh`).

**Cost.** A simultaneous glitch of the grid's meter within that allowance is billed.

**Limits.** A high value that ends without a fall of the register is not noticed, and [counts as a meter that reads low](bug-low-meters-refute-true-peak.md).

**Test.** `tests/market/test_peak_charges.py`, `test_high_value_of_another_meter_refutes_no_true_peak`.
