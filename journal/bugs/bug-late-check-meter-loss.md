# A check meter's backlog created losses

**Found by** the money tester, a model.

**How it showed.** Readings were 90 minutes late across a tariff step, and a lossless feeder paid 38.

**Cause.** The gap had each interval's price, and its correction the mean price.

**Fix.** Each estimated interval now keeps its own energy, row, price, premium and fee (`metering/estimates.py`). A correction is what that interval's bill would have charged with the readings, less what it charged. The district's gap is corrected at the district's price of that interval.

**Cost.** As in `bug-late-reading-price.md`.

**Test.** `tests/market/test_late_readings.py`, `test_totals_do_not_depend_on_when_readings_arrive`.
