# Numbered inbox files that arrived together applied by modification time

**Found by:** the sites tester, a model.

**Symptom:** `override-2`, the end of `override-1`, was written first and renamed last. The override stayed in force.

**Cause:** Within one kernel tick of arrival, the modification time outranked the name, against the manual.

**Fix:** The order is that of arrival, and then that of the names.

**Cost:** Files without numbers that arrive within one tick apply in alphabetical order.

**Test:** `tests/deployment/test_live_faults.py`, `test_files_with_equal_times_are_applied_in_the_order_of_their_numbers`.
