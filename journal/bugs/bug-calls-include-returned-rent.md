# Calls include rent that the final run returns

**Found by:** the regression tester, a model, as a lead of a wash trade.

**Symptom:** After three minutes of false bids, ten honest shops were called for 105,572, against usual daily bills of 10,368. The money was payable again after the final run.

**Cause:** Provisional bills have no `rent` line, and calls counted them in full.

**Fix:** Each provisional day sums its rent, and a call deducts each site's share of it by its energy so far.

**Test:** `tests/market/test_called_rent.py`.

**Cost:** A share is an estimate until the day ends, so a later call may ask for the difference.
