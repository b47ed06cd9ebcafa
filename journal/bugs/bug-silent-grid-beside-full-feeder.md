# A silent grid agent beside a full feeder failed a feasible solve

**Found by:** the core tester, a model.

**Symptom:** All loads were on one feeder at its limit, and the grid's agent missed one solve. That failed as
`infeasible`, and the retry held an honest factory. Other such solves published the feeder's price as the district's.

**Cause:** The pool had only the held site. A few watts in its row decided whether the feeder was congested, so the
district's price changed between 0.2 and 0.5. The price reset then removed the feeder's premium, and its sites drew
100 kW more for one round. That counted as an imbalance of the pool, which was exhausted since it had no step.

**Fix:** `find_congestion` treats a pool without a step as cleared within 1/16 of the tolerance, so it keeps its price.
`_find_failing_signs` leaves out the imbalance that a congested feeder's own price can still remove. The second change
alone prevents the failure, but not the wrong price.

**Cost:** Such a schedule may keep an imbalance of 1/16 of the tolerance. With a larger residual, the district may still
get the feeder's price.

**Test:** `tests/market/test_silent_suppliers.py`,
`test_silent_grid_connection_beside_a_full_feeder_fails_no_solve_and_keeps_its_price`.
