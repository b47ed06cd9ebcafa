# A backlog that spanned two bills cost a fee

**Found by** the money tester, a model.

**How it showed.** A site drew exactly its schedule, and got corrections of +360 and -360 kWh with a fee of 21.6.

**Cause.** The estimate was spread evenly over the silent time, and each correction paid the fee.

**Fix.** Each estimated interval now keeps its own energy, row, price, premium and fee (`metering/estimates.py`). A correction is what that interval's bill would have charged with the readings, less what it charged.

**Cost.** A `deviation_adder` line can be negative.

**Test.** `tests/market/test_late_readings.py`, `test_totals_do_not_depend_on_when_readings_arrive`.
