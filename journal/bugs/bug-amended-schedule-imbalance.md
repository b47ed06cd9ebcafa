# An amended schedule reported too small an imbalance

**Found by:** a run of `tests/promises/test_corrections.py`.

**Symptom:** The report gave 0.038 kW for a schedule whose rows were 0.100 kW out of balance. The test fails only if the
two differ by over 0.05 kW.

**Cause:** A single-interval correction reported the imbalance of its own interval, but its schedule also has the 95
that it repeats.

**Fix:** The solve's end reports the largest imbalance of the published schedule.

**Cost:** None.

**Test:** `tests/market/test_corrections.py`, `test_an_infeasible_later_interval_does_not_stop_a_correction`.
