# The rescheduling cost counted as congestion

**Found by** the plans tester, a model. It was a regression of [the fix for shifts under congestion](bug-shift-costs-congested-grid.md).

**How it showed.** At 1,000 of 3,000 kW, a second drift was not spread over the next seven intervals, and accumulated in the eighth.

**Cause.** Any price above the tariff counted as congestion. After the first shift, the rescheduling cost had made it 0.23 against 0.20.

**Fix.** The connection must also be at its limit, less the plan's margin, its shift and the balance tolerance. Each position records that.

**Test.** `test_rescheduling_cost_does_not_count_as_congestion` and `test_grid_connection_is_congested_at_its_margin`.
