# Frequent late measurements skipped a part of the issued set-points

**Found by:** the clients tester, a model.

**Symptom:** A battery reported every 2 s, each time 6 minutes late. Its model was 26 kWh too high, and the empty
battery was sold.

**Cause:** Each measurement added a piece to the log of issued set-points, which kept only the last 64.

**Fix:** Beyond 64 pieces, the most similar neighbours are replaced by their mean, which keeps the energy.

**Test:** `tests/site/test_control_faults.py`,
`test_late_measurements_count_all_set_points_since_however_many_are_under_way`.

**Cost:** None measured.
