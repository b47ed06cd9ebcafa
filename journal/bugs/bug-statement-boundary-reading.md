# `statement` rejected bills whose readings followed the boundary

**Found by** the money tester, a model.

**How it showed.** It recomputed 50.027 kWh for a correct 50.000.

**Cause.** It skipped the reading from which the ledger had interpolated.

**Fix.** It reads back to the last reading before the boundary.

**Cost.** More reads for such meters.

**Test.** `tests/audit/test_statement_readings.py`: `test_energy_is_interpolated_from_the_last_reading_before_the_boundary`.
