# A silent supplier's own fallback made every solve infeasible

**Found by:** the core tester, a model. The regression test showed the same for a boiler.

**Symptom:** A generator tripped, and 18 minutes later the grid's agent fell silent. Its fallback imported 1,212 kW where
the sites could draw 1,100. None of the next four quarter-hours got a schedule.

**Cause:** The fallback answered the last prices near the last row. That row contained today's shift, and those prices
the grid's rescheduling cost. Neither recurs tomorrow. A held row's prices and a correction's metered deviations were
repeated likewise. And a grid's fallback stayed in force after a load change below 2% of the connection's width.

**Fix:** The declared fallback rests on the site's last published bid outside a correction (`record_own_row`). In shifted
intervals it keeps the earlier prices, and undoes the row's change up to the shift. A grid connection answers no prices:
it declares the other sites' net draw, and renews that after every schedule that changes it.

**Rejected or failed:** Clipping a held row on the ledger would publish a row that its site never signed.

**Cost:** One more local step and at most one more entry per schedule, for the grid connection only.

**Remains:** A fallback repeats the last plan by time of day. A solve still fails if the others cannot balance that
tomorrow; see bug-small-shift-sets-infeasible-price.md. Other suppliers than the grid keep the threshold of 2%.

**Test:** `tests/market/test_silent_suppliers.py`, `test_fallback_after_an_outage_and_its_shift_balances_the_next_day` and
`test_grid_connections_fallback_follows_a_small_load_change`.
