# A silent grid agent beside a shiftable load fails every roll

**Open.**

**Found by:** the silent-supplier tester, a model.

**Symptom:** A district had a fixed load and a depot that charged early in its window. After the grid's agent fell
silent, each roll failed as `infeasible`, with a surplus of 10 to 45 kW in its last intervals.

**Cause:** The grid's fallback repeats today's draw, of which the depot took 400 kW. A window that the horizon cuts gets
exactly its pro rata energy, here 350 kW. No other site can take the difference.

**Why it is open:** No fix has been tried. Letting a cut window take more than its share would change every such load's plans.

**Test:** `tests/market/test_silent_suppliers.py`, `test_silent_grid_connection_beside_a_shiftable_load_fails_no_roll`,
which is expected to fail.
