# A charger's slow clock hides its power

**Found** by a model, during the fixes to the chargers.

**How it shows.** A charger whose clock is 3 minutes behind reports 33 kW eight times, and its session has no measured power.

**Cause.** A sample that is older than `MAX_SAMPLE_AGE_MS` by its own timestamp counts as a queued one.

**Fix.** A queue arrives faster than it was written, whereas a slow clock keeps its lag. A lag that stays within 5 s for 20 s is the session's clock offset, and a smaller lag lowers that at once. The energy register stays on the charger's clock, so a change of the offset spoils no derived power.

**Test.** `test_power_of_a_charger_with_a_slow_clock_is_used_unlike_a_queued_one` in `tests/chargers/test_quirks.py`.

**Cost.** A session's first sample is still ignored. A charger that delays every sample by the same time looks like one with a slow clock, so a lowered limit can seem to be ignored for that time.
