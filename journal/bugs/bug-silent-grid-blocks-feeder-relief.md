# A silent grid agent keeps a feeder from being corrected

**Found by:** a developer, a model, in generated districts with one limited feeder.

**Symptom:** While the grid's agent was silent, the feeder's meter stayed about 1% over its limit. Corrections repeated
as often as the limit's allowance permits, about 80 times in a quarter-hour. Some rolls ended overdue.

**Cause:** The grid connection is held at its row, and all rows must balance. Unless sites on another feeder draw more,
the feeder's rows cannot fall. The failure names the district's balance, so `relax_correction` halves the share until
the solve is within the tolerance. That publishes little or no relief, and the limit stays threatened. The overdue
rolls occur under the same conditions, but their cause is not established.

**Failed attempts:** In a small district whose check meter reads 2% high, 294 solves relieved 6 of the 20 kW needed.

- Attributing the failure to the feeder, which is then given up, left 6 solves, but also removed that relief.
- Adding the surplus to the current interval's shift relieved the feeder in 5 solves. But the balancing account booked
  it as a repayment, and carried drift that no meter had shown.

**Fix:** The grid connection's [offer](bug-silent-grid-beside-shiftable-load.md) answers for it, so its row falls with the
feeder's. The district that had 378 corrections has 3, as without the silence, and no overdue roll.

**Test:** `tests/market/test_corrections.py`, `test_a_feeder_is_corrected_whether_or_not_the_grid_agent_is_silent`, and the
last test of `tests/market/test_grid_offer.py`.
