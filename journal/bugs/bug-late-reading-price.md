# A late reading got the next interval's tariff

**Found by** the money tester, a model.

**How it showed.** A reading was 130 s late at a tariff step, and 100 unused kWh were refunded with 10 instead of 30.

**Cause.** The correction's price was compared with the reference price of the interval that billed it.

**Fix.** Each estimated interval now keeps its own energy, row, price, premium and fee (`metering/estimates.py`). A correction is what that interval's bill would have charged with the readings, less what it charged. The same holds for the congestion rent of a grid connection, which a correction had left as estimated.

**Cost.** 216 bytes of state per estimated meter and interval. Beyond 131,072 of them the oldest are merged and get their mean price, as do estimates from before the upgrade. Shares of losses, fees and rent still go by the energy that was known when they were billed.

**Test.** `tests/market/test_late_readings.py`, `test_totals_do_not_depend_on_when_readings_arrive` and the one after it.
