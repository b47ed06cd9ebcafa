# A correction repeated without further relief

**Found by:** the tester of the correction fixes, a model.

**Symptom:** A lasting step passed its feeder's limit and the grid's, by more than all sites could shed. Every 10 s a correction failed, and its retry published nearly the same rows. The grid's limit was never given up, so no final failure named it.

**Cause:** A given-up feeder's deviation enters the grid's margin, not the rows. So each correction counted the relief that was already in force as a share in reach, and its retry succeeded.

**Fix:** A retry needs a share beyond the relief that the rows already leave for such deviations.

**Cost:** None.

**Test:** `tests/market/test_correction_grid_limit.py`, `test_grid_limit_out_of_reach_is_given_up_beside_a_given_up_feeder`.
