# A meter exchange left energy unbilled

**Found by** the money tester, a model.

**How it showed.** A service record was signed one interval after the installation, and 686 of 750 kWh were billed.

**Cause.** Late readings took back the mean estimate of the whole silent time. With a later record, the new meter's queue was refused as stale.

**Fix.** Each estimated interval now keeps its own energy, row, price, premium and fee (`metering/estimates.py`). A correction is what that interval's bill would have charged with the readings, less what it charged. A serviced meter's first reading may have any time from its record's on.

**Cost.** As in `bug-late-reading-price.md`.

**Test.** `tests/market/test_late_readings.py`, `test_late_service_record_bills_the_new_meters_energy_and_the_schedule_before_it`.
