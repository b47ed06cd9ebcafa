# Replacing the grid connection fined its former holder

**Found by** the operator tester and the money tester, both models.

**How it showed.** The holder paid 800, and in another district 2,000, as `failed_solve`.

**Cause.** The solve that the change opened had no connection, and the forced 0 counted as withdrawn supply.

**Fix.** That of [the buyback](bug-replace-grid-buyback.md). In addition, no site that has left is liable for a later solve.

**Cost.** See that entry.

**Test.** `tests/membership/test_forced_costs.py`: `test_replaced_grid_connection_pays_nothing_while_its_successor_is_silent`.
