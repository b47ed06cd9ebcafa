# A late row is out of the devices' reach

**Found** by a model, as a likely cause of a 0.7 kW difference in the [independent check](../independent-check.md).

**How it shows.** A row that charges an empty battery in its first interval is adopted a minute after that has begun. Its last interval sells 200 kW, and the set-point is 188 kW.

**Cause.** The plan assumes that it applies for its whole first interval, but the devices follow the earlier plan until its adoption.

**Still open.** No fix was tried. The row's first interval already has the battery's full 200 kW, so no set-point can make up the lost minute, and some interval must miss the row. Only acting on an unfinalized bid, or a reserve in every bid's first interval, would avoid that. The next roll plans from the true state.

**Test.** `test_set_points_reach_the_later_intervals_of_a_late_row` in `tests/site/test_issued_states.py`, an expected failure.
