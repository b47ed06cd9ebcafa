# After a forecast, set-points passed a hard limit until a restart

**Found by:** the clients tester, a model.

**Symptom:** They would have cooled a zone 14 K past its limit, and a restart changed 93 of 97.

**Cause:** A plan that was made from the projected state skipped the limits, and a new forecast kept that mark and the
projections. A restored plan never skips them, so any difference between the two showed at a restart, as after a store was
measured at 105%.

**Fix:** A forecast resets the projections, and served set-points always pass through the limits. A store's measurement is
capped at its capacity.

**Cost:** The limits are computed once after each plan.

**Test:** `tests/site/test_control_faults.py`, `test_new_forecast_cuts_the_set_points_that_would_pass_a_hard_limit` and
`test_restart_changes_no_set_point_after_any_inputs`.
