# Meters that count whole kWh opened a case

**Found by** the money tester, a model.

**How it showed.** Three exact meters opened `feeder_gap` within 45 minutes.

**Cause.** The gap checks allowed only for rounding to 1 Wh.

**Fix.** They use the inferred resolution (`bug-coarse-meter-flagged.md`). Rounding errors do not add up over time, so the accumulated excess gets that allowance once, and the step test a quarter of it for the baseline's error.

**Cost.** A theft on a feeder with coarse meters is found later by that allowance. Meters that only ever step by one round amount look coarse until a step differs.

**Test.** `tests/market/test_late_readings.py`, `test_coarse_registers_open_no_case` and the one after it.
