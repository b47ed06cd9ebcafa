# A shift set a scarcity price below the price cap

**Found by:** the solves tester, a model.

**Symptom:** To repay drift, eight intervals were traded at 4.00 instead of 0.07, and 2 kW were shed.

**Cause:** A shift gave way only beyond the price cap.

**Fix:** It also gives way where the price rises beyond the scarcity price of the bills, `scarcity_cap_ppm` of the cap.

**Cost:** Drift is repaid later in such intervals.

**Test:** `tests/market/test_imposed_limits.py`, `test_shift_does_not_set_a_scarcity_price_below_the_cap`.
