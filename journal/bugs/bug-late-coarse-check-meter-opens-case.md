# A late check meter over coarse registers opened a case

**Found by** a developer, a model, in a test of late readings.

**How it showed.** Exact meters that count 10 kWh got `district_gap` after the check meter had been late three times.

**Cause.** A late check meter is estimated at the sum of its sites. The bound on that estimate lacked their rounding, which the district's balance then counted as evidence in each such interval.

**Fix.** The bound includes the resolutions of the feeder's meters.

**Cost.** While a check meter is absent, the district's balance is less sensitive by that energy.

**Test.** `test_late_readings_of_coarse_registers_open_no_case` in `tests/market/test_late_readings.py`.
