# Readings that were queued across the upgrade from 0.1.0 opened a case

**Found by** the operator tester, a model.

**How it showed.** A feeder that balanced exactly got `feeder_gap` with a residual of -90 kWh.

**Cause.** The gap checks start afresh, but counted the correction of a residual that they had never seen.

**Fix.** The migration marks the meters with open estimates, whose corrections then are no evidence.

**Cost.** Theft behind those readings is not found.

**Test.** `tests/fixtures/test_migrated_estimates.py`.
