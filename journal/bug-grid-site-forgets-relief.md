# A grid site that loses its state runs its own devices at the corrected interval's mean

**Found by** an independent test of the agent, with a grid connection that has its own battery or generator.

**How it showed.** A load step of 300 kW at minute 5 of an interval was corrected with 292 kW from the grid site's battery. A minute later its agent restarted with an empty
or an older state. Its set-point then was 195 kW, the mean of the whole interval, and a second correction followed. In that one-process run the interval's metered energy was unchanged.

**Cause.** A grid's set-point is the mean of its interval, so `_find_rest_power_w` returns the row's mean for such a site, and `adopt_row` plans all its devices for the whole interval.
The plan behind the bid knew when the battery had started, and is lost with the state.

**Still open.** The agent needs its own devices' energy before the correction, apart from the grid's. The row has only their sum.

**Test.** `test_grid_site_that_restores_an_older_state_keeps_its_battery_s_relief` is expected to fail.
