# A register that counts in GJ has about half of its readings rejected

**Found by:** the clients tester, a model.

**Symptom:** Four exact heat meters counted in 0.01 or 0.1 GJ. In 80 minutes, 37% to 71% of each one's readings were
rejected as `implausible_register`. They were often unhealthy, and many bills were estimated and corrected later.

**Cause:** The ledger [infers the resolution](bug-coarse-meter-flagged.md) as the greatest common divisor of the steps.
These are 2,777 and 2,778 Wh, so it is 1 Wh, and a step exceeds the rating if the readings are close.

**Fix:** While all values of a register are whole MJ to within 1 Wh, `infer_resolution_wh` takes their divisor in MJ.
The gateway interpolates a boundary's value in the same unit. A tolerance of a whole Wh upward failed, since it took a
fine meter at 7,000,001 Wh with steps of 20 kWh for a coarse one.

**Cost:** Other units that are no whole Wh, such as Btu, still need the rounding that the meter guide describes.

**Test:** `tests/market/test_coarse_meters.py`, `test_register_that_counts_in_megajoules_is_believed`.
