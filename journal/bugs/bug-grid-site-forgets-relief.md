# A grid site that lost its state ran its own devices at the corrected interval's mean

**Found by** an independent test of the agent, with a grid connection that has its own battery or generator.

**How it showed.** A load step of 300 kW at minute 5 of an interval was corrected with 292 kW from the grid site's battery. A minute later its agent restarted with an empty
or an older state. Its set-point then was 195 kW, the mean of the whole interval, and a second correction followed. In that one-process run the interval's metered energy was unchanged.

**Cause.** A grid's set-point is the mean of its interval, so `_find_rest_power_w` returns the row's mean for such a site, and `adopt_row` plans all its devices for the whole interval.
The plan behind the bid knew when the battery had started, and is lost with the state.

**Fix.** The row has only the sum of the grid and the other devices. Its `rest` gives the mean before the correction, and `adopt_corrected_row` takes the devices' draw until then from the cheapest plan for that mean. They make up the difference in the rest of the interval. In six cases with a battery or a generator and one or two corrections, the set-point was within 2.5% of the lost one. The rebuilt plan lacks the correction's guard, so a further correction of 3 to 7 kW follows. It also knows of no outage or override before the restart.

**A second fault.** The test showed that even a restart with an intact state declared a limit of 1,292 kW for the corrected interval instead of 1,192 kW: the battery's set-point counted as its mean. The difference is now stored as `correction_offset`.

**Tests.** `tests/market/test_own_generator_bills.py`: `test_grid_site_that_restores_an_older_state_keeps_its_battery_s_relief` and `test_restarted_grid_site_keeps_its_relief_and_its_terms`.
