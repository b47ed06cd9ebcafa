# A leaver's final bill ignored its meter

**Found by** the money tester, a model.

**How it showed.** 50 kWh of accepted readings were not billed, and opened a case that kept the collateral.

**Cause.** The meter stopped counting at the start of the final bill's interval.

**Fix.** It counts until that interval's end.

**Cost.** None.

**Test.** `tests/membership/test_departures.py`, `test_leaver_is_billed_for_every_reading_up_to_the_end_of_its_final_interval`.
