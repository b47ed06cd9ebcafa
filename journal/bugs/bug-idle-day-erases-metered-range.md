# Six idle hours erased a site's metered range

**Found by:** the solves tester, a model.

**Symptom:** A factory that had drawn 1,000 kW stood idle for six hours, and got 137 kW for its next shift.

**Cause:** `record_deliveries` cleared the metered range at the highest miss score, which the manual did not mention.

**Fix:** The range stays. Missed rows cost only the excess, and limit the row at which a silent site is held.

**Cost:** A site that has shut down can go on bidding what its meter once showed, and pays the deviation fee for it.

**Test:** `tests/market/test_credit.py`, `test_site_that_keeps_missing_its_rows_loses_its_excess`, whose last case had
asserted the erasure.
