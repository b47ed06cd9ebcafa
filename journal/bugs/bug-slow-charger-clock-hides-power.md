# A charger's slow clock hides its power

**Found** by a model, during the fixes to the chargers.

**How it shows.** A charger whose clock is 3 minutes behind reports 33 kW eight times, and its session has no measured power.

**Cause.** A sample that is older than `MAX_SAMPLE_AGE_MS` by its own timestamp counts as a queued one.

**Still open.** No fix was tried. It needs an estimate of each charger's clock offset.

**Test.** `test_power_of_a_charger_with_a_slow_clock_is_used` in `tests/chargers/test_known_bugs.py`, an expected failure.
