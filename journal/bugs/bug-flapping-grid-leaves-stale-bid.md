# A grid agent with a flapping link left a stale bid

**Found by:** the core tester, a model.

**Symptom:** A roll published the grid's bid of 36 rounds earlier, and a price of 0.49 instead of 0.29. In one process, a grid agent that fell silent in a solve and again in its retry gave prices from -256 to 256 against a tariff
of 0.2, or failed a feasible solve. One that fell silent in a correction gave 0 to 0.4.

**Cause:** The grid's offer answered only for an agent without any bid. A solve is [retried once](bug-stale-bid-stays.md) for a lost supplier, and a correction never. After that, the others balanced around the last bid.

**Fix:** In such a search, a bid is discarded after seven missed rounds, and the offer answers (`market/solve/stale_grid.py`).

**Cost:** The site's heat is then held at its row. If its agent returns after a quarter of the timeout, it stays held, and requests the next solve.

**Second step.** A solve that ends after 20 s is not retried, however early the silence began. With real processes on slow links, the tester of the solves' fixes, a model, got a price of 0.42 instead of 0.2.
So the rule now applies whenever no retry can follow (`may_await_suppliers`). Without a condition, that discarded nearly final bids of a grid site with a battery, and gave mean price errors of 0.19 and 0.42 where there were none.
So a first silence keeps a bid that exceeds the offer's limits, or changes the site's heat.

**What remained.** Such a bid stays, as does one in a search that is already closing or overdue, and that of any other supplier. A standby plant that paused in a solve and in its retry got prices of 1.0 and 0.2 instead of 0.43, in 3 of 3 runs
with real processes. Only the plant knows its cost, so nothing can answer for it. Its agent requests a solve when it returns.

**Test:** `tests/market/test_missed_solves.py`, the three tests whose names end in `leaves_no_stale_bid`, and `test_first_silence_of_a_grid_connection_keeps_the_supply_of_its_own_generator`.
`test_supplier_that_falls_silent_in_a_slow_solve_gets_the_cost_of_its_row` was expected to fail.

**Closed** by [provisional trades](../provisional-trades.md). No plan is certified until the supplier has returned, and every site then pays what it would have paid without the fault. The test is `test_supplier_that_falls_silent_in_a_slow_solve_trades_at_the_cost_of_its_row`.
