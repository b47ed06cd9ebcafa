# A partial correction had no successor if a site's readings began within the interval

**Found by:** a test of the statuses, on real processes.

**Symptom:** A site drew 3,000 kW behind a limit of 2,000 kW. A correction gave partial relief, and no further one followed, although the excess remained.

**Cause:** A corrected row is a mean, so its site is due a different power in the rest of the interval, and the difference is charged to the interval's first span. The meter had been installed 37 s into the interval,
so no span began at the boundary. The site's bounds had also kept its row 1,300 kW below that power. Its projected mean lacked those 1,300 kW, and so no longer confirmed the limit's meter.

**Fix:** The site's first span in the interval is due the difference, wherever it begins.

**Wrong guesses:** That the meter's rating refused the readings, and that the limit had been given up. Replaying the ledger showed neither.

**Test:** `tests/market/test_correction_retries.py`, `test_partial_relief_is_followed_by_a_failure_whenever_the_readings_begin`.
