# A neighbour's silent meter withheld a leaver's collateral

**Found by:** The tester of the operator's tools, a model.

**Symptom:** A leaver's account showed 0 payable, without a cause, while an unrelated meter was silent.

**Cause:** Every flag of a site counted as a case on the gap of its feeder, or of the district.

**Fix:** A flag that ends with complete readings involves only its own site.

**Test:** `tests/market/test_default_shares.py`, `test_silent_meter_of_a_neighbour_withholds_no_collateral`.

**Cost:** None.
