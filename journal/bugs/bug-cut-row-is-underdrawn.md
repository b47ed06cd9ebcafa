# Set-points fall below a cut row

**Found by** the tester of a live district's record, a model.

**How it showed.** At a row cut to 130 kW, a site drew 100 kW in 11 and 73 of 97 intervals. It paid a fee of 0.03 per kWh to save 0.02.

**Cause.** The plan that serves cut loads could leave the row in both directions, and moved energy between cut intervals.

**Fix.** The row is that plan's lower bound in each cut interval.

**Test.** `test_set_points_stay_at_or_above_a_cut_row`.

**Cost.** None.
