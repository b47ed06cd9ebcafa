# A coarse register's step was taken for a rollback

**Found by** the clients tester, a model.

**How it showed.** A 30 kW meter that counts in 10 kWh had its first step refused, and was suspended 20 minutes later.

**Cause.** The ledger allowed 2 Wh of rounding.

**Fix.** Cards cannot change their encoding, so the ledger infers the resolution: the greatest common divisor of a register's first value and its steps, up to one hour at the rating and 1 MWh. A register may run ahead of the rating by that much in total. The gateway rounds its input instead of truncating it, and interpolates a boundary only to values that the register can show.

**Failed attempt.** In the gateway, the divisor of the values made a constant load of a fine meter look coarse. It uses the divisor of the changes in the steps.

**Cost.** Eight more integers per meter.

**Test.** `tests/market/test_honest_meters.py`, `test_coarse_registers_are_believed` and the one after it; `tests/meter/test_policy.py`, `test_interpolated_boundary_keeps_a_resolution_that_is_not_configured`.
