# After a clock change, the ordinary daily price counts as unusual

**Found by:** the operator tester, a model, on four validators.

**Symptom:** A limit bound each day from 08:00 to 09:00 local time. After the spring change, a site that left 100 kWh of its row unused paid 50.00 of `missed_row`, for about four days.

**Cause:** The usual prices are kept by the time of day in UTC, and the ledger has no time zone.

**Fix:** The reference is the usual price of an hour earlier or later if that shift more than halves the distance between the earlier prices and those of the 24 hours around the interval. The earlier prices are the median of the three oldest: that of all seven failed on the fourth day, when it had moved for only some intervals. Always taking the nearest of the three hours was rejected: a phantom bid could then have extended every daily peak by two hours for free.

**Test:** `tests/market/test_clock_change_prices.py`.

**Cost:** Each provisional run computes 96 more medians. On a day whose other prices differ much from the usual ones, the shift goes unrecognized. The releases of bid ranges still use the unshifted prices.
