# Beside a held grid and a full feeder, an infeasible solve ran until its deadline

**Found by:** the silent-supplier tester, a model, in a district in one process. It was a regression of the fix in
bug-silent-grid-beside-full-feeder.md.

**Symptom:** Solves that had failed as `infeasible` in about 50 rounds failed as `unconverged` after 200 to 320.

**Cause:** A pool without a step counts as exhausted, so the certificate gave it the maximum price in the direction of a
residual of a few watts, or 0 without one. `order_prices` passed that price on to the congested feeder, whose sites had
answered another. That made the certificate's bound negative.

**Fix:** In `is_infeasibility_proven`, such a pool takes the price nearest to its own that leaves its feeders' unchanged.
The bound holds for any ordered prices.

**Rejected or failed:** Keeping the pool's own price still overrode a feeder's price that had fallen to the minimum.

**Test:** `tests/market/test_silent_suppliers.py`,
`test_held_grid_connections_residual_does_not_void_a_proof_of_infeasibility`.
