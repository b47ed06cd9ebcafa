# Balancing shrank its steps before the site that it needed had answered

**Found by:** The tester of slow sites, a model, on real processes.

**Symptom:** A feeder needed a standby plant that was 1.8 s late. The correction timed out after 60 s, and the first plan came about 90 s after the outage.

**Cause:** After the search deadline, each quick round counts as a step. The step scale fell from 65,536 to 4 in 0.7 s, before that site's first answer to such a request. The rounds were then to wait for it, but did so only if no bid of it had arrived for three rounds.
It had 40 under way, so they hardly waited, and each answer removed 255 W of an overload of 4.5 kW.

**Fix:** Once an overdue search fails while lagging sites have the room to balance it, it takes full steps again, and each round is repeated until they have answered. In the trace, the plan followed eight answers later.
Doing so from the start of each balancing was not tried: the other sites can usually balance alone, within a second.

**Cost:** A correction that used to balance by chance after 23 to 26 s took 31 s.

**Test:** `test_small_late_supplier_that_a_feeder_needs_makes_no_solve_time_out` in `tests/market/test_late_suppliers.py`.
