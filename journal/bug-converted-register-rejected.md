# A register that counts in GJ has about half of its readings rejected (open)

**Found by:** the clients tester, a model.

**Symptom:** Four exact heat meters counted in 0.01 or 0.1 GJ. In 80 minutes, 37% to 71% of each one's readings were rejected as
`implausible_register`. They were often unhealthy, and many bills were estimated and corrected later. None was flagged.

**Cause:** The ledger [infers the resolution](bug-coarse-meter-flagged.md) as the greatest common divisor of the steps. These
are 2,777 and 2,778 Wh, so it is 1 Wh, and a step exceeds the rating if the readings are close.

**Attempt:** Values that are rounded down to multiples of 2,778 Wh are all believed, and the meter guide says so. The gateway cannot
do that itself: `resolution_wh` applies to all four registers, so it would also make the electricity coarse, and the first value is
signed before any step is known. A divisor with a tolerance on the ledger was not tried.

**Test:** `tests/market/test_coarse_meters.py`, `test_register_that_counts_in_gigajoules_is_believed`, is expected to fail.
