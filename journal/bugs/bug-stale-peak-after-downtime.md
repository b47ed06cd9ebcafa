# A grid agent kept the old month's peak after a long downtime

**Found by:** the clients tester, a model.

**Symptom:** After 26 hours of downtime across a month's end, it took 1,900 kW as paid for, and did not shave its
import.

**Cause:** States are projected over one day of a downtime at most, so the month's end was skipped.

**Fix:** The skipped part resets the peak if it contains a month's end.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_peak_lasts_for_its_month_across_a_long_downtime`.
