# A past row made the agent refuse a forecast

**Found by** the files tester, a model.

**How it showed.** A logger's row at 00:37:12, five hours before the plan, gave HTTP 400.

**Cause.** The times and widths of all rows were checked.

**Fix.** Rows before the current interval that are off the grid or malformed are left out.

**Cost.** None.

**Test.** `test_equivalent_file[past_rows_off_the_grid_or_cut_short]` in `tests/scenario/test_profiles.py`.
