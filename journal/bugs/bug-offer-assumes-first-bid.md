# A grid connection's offer assumed its own devices' first bid

**Found by:** the tester of the grid connection's offer, a model.

**Symptom:** A generator at the grid connection's site covered another site's outage, and that connection's agent then
fell silent. Every roll failed as `infeasible`, and its holder paid 493 for them. After the opposite change, the offer
sold 700 kW of a 500 kW contract.

**Cause:** The agent signs a solve's tariff with its first bid. Its limits include the power that the site's other devices
have in that bid, which later rounds can change.

**Fix:** If a later bid changes such a device by over 1 kW, the agent withdraws the offer until its next solve.

**Cost:** At most one more tariff per solve. A site that falls silent before that next solve is held at its row.

**Test:** `tests/market/test_grid_offer.py`, `test_silent_grid_connection_keeps_the_supply_that_its_generator_has_just_sold`
and the two after it.
